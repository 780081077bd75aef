#include "provider/process/stop_lease.h"

#include "fixture.h"

namespace tgfs::process {
namespace {

int64_t count_lock_files(pid_t pid) {
  return std::ranges::count_if(list_ids("/proc/self/fd").value(), [pid](int descriptor) {
    std::error_code error;
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error) ==
           fmt::format("/proc/{}/fd", pid);
  });
}

TEST(LeaseWatchdogTest, KeepsLeaseThatWasExtendedWhileItWaitedForTheLock) {
  const Target target = start_target("sleep");
  const auto process = Process::open(target.get_pid()).value();
  const auto hold = StopHold::create(process, StopHold::Origin::kNewStop, Clock::now()).value();
  auto state_lock = lock_stop_state(*process);
  LeaseWatchdog watchdog;
  StopLease lease = watchdog.create_stop_lease(hold).value();
  // The third is the watchdog's, which proceeds without the lock after kStateLockTimeout.
  ASSERT_TRUE(
      wait_until(kTestTimeout, [&] { return count_lock_files(target.get_pid()) == 3 || hold->has_ended(); }));
  const bool is_extended = hold->set_expiry(Clock::now() + std::chrono::hours(1));
  state_lock.reset();
  lease.reset();  // Waits for the watchdog's decision.
  EXPECT_NE(hold->has_ended(), is_extended);
}

}  // namespace
}  // namespace tgfs::process
