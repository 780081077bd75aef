#include "provider/process/stop_record.h"

#include <gmock/gmock.h>

#include <filesystem>

namespace tgfs::process {
namespace {

class StopRecordTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const uint64_t key : {1, 2, 3}) record_.save_key(key, /*is_stopped=*/true);
  }
  void TearDown() override { std::filesystem::remove(record_.get_path()); }

  const StopRecord record_{fmt::format("test {}", getpid())};
};

TEST_F(StopRecordTest, LoadsOnlyTheKeysThatWereLastSavedAsStopped) {
  for (const uint64_t key : {1, 2, 3}) record_.save_key(key, /*is_stopped=*/false);
  for (const uint64_t key : {int64_t{2}, INT64_MAX}) record_.save_key(key, /*is_stopped=*/true);
  EXPECT_THAT(record_.load_keys(), testing::ElementsAre(2, INT64_MAX));
  EXPECT_THAT(StopRecord("another server").load_keys(), testing::IsEmpty());
  record_.discard(/*should_resume=*/false);
  EXPECT_FALSE(std::filesystem::exists(record_.get_path()));
}

TEST_F(StopRecordTest, IgnoresAFileThatOtherUsersCanWrite) {
  std::filesystem::permissions(record_.get_path(), std::filesystem::perms::all);
  EXPECT_THAT(record_.load_keys(), testing::IsEmpty());
  record_.save_key(4, /*is_stopped=*/true);
  EXPECT_EQ(std::filesystem::file_size(record_.get_path()), 3 * sizeof(uint64_t));
}

}  // namespace
}  // namespace tgfs::process
