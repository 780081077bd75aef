#include "provider/process/stop_record.h"

#include <gmock/gmock.h>

#include <sched.h>
#include <sys/wait.h>
#include <filesystem>

#include <functional>
#include <random>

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

// Returns whether `action` has returned true in a child process.
bool run_in_child(const std::function<bool()>& action) {
  const pid_t pid = fork();
  if (pid == 0) _exit(action() ? EXIT_SUCCESS : EXIT_FAILURE);
  int wait_status = 0;
  return pid > 0 && waitpid(pid, &wait_status, 0) == pid && wait_status == 0;
}

TEST_F(StopRecordTest, IgnoresAnEqualKeyFromAnotherPidNamespace) {
  record_.discard(/*should_resume=*/false);
  // No process has this key, and no concurrent test uses it.
  const uint64_t key = uint64_t{1} << 61U | std::random_device()();
  const auto save_key = [&] { return record_.save_key(key, /*is_stopped=*/true).has_value(); };
  if (!run_in_child([&] { return unshare(CLONE_NEWPID) == 0 && run_in_child(save_key); }))
    GTEST_SKIP() << "PID namespaces are not available";
  const StopRecord other("another server");
  EXPECT_FALSE(other.is_in_other_record(key));
  other.remove_from_other_records(key);
  EXPECT_THAT(record_.load_keys(), testing::ElementsAre(key));
  ASSERT_TRUE(save_key());
  EXPECT_TRUE(other.is_in_other_record(key));
}

TEST_F(StopRecordTest, IgnoresAFileThatOtherUsersCanWrite) {
  std::filesystem::permissions(record_.get_path(), std::filesystem::perms::all);
  EXPECT_THAT(record_.load_keys(), testing::IsEmpty());
  const uintmax_t initial_size = std::filesystem::file_size(record_.get_path());
  record_.save_key(4, /*is_stopped=*/true);
  EXPECT_EQ(std::filesystem::file_size(record_.get_path()), initial_size);
}

}  // namespace
}  // namespace tgfs::process
