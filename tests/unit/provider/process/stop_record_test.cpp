#include "provider/process/stop_record.h"

#include <gmock/gmock.h>

#include <filesystem>

namespace tgfs::process {
namespace {

class StopRecordTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(record_.save_keys(std::vector<uint64_t>{1, 2, 3})); }
  void TearDown() override { std::filesystem::remove(record_.get_path()); }

  const StopRecord record_{fmt::format("test {}", getpid())};
};

TEST_F(StopRecordTest, LoadsOnlyTheLastSavedKeys) {
  ASSERT_TRUE(record_.save_keys(std::vector<uint64_t>{UINT64_MAX}));
  EXPECT_THAT(record_.load_keys(), testing::ElementsAre(UINT64_MAX));
  EXPECT_THAT(StopRecord("another server").load_keys(), testing::IsEmpty());
  ASSERT_TRUE(record_.save_keys({}));
  EXPECT_FALSE(std::filesystem::exists(record_.get_path()));
}

TEST_F(StopRecordTest, IgnoresAFileThatOtherUsersCanWrite) {
  std::filesystem::permissions(record_.get_path(), std::filesystem::perms::all);
  EXPECT_THAT(record_.load_keys(), testing::IsEmpty());
  EXPECT_FALSE(record_.save_keys(std::vector<uint64_t>{4}));
}

}  // namespace
}  // namespace tgfs::process
