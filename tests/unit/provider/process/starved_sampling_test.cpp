#include <sched.h>
#include <sys/resource.h>

#include <list>

#include "fixture.h"

namespace tgfs::process {
namespace {

using StarvedSamplingTest = ProviderTest;

// Each sample is one stop, which the kernel counts as a voluntary context switch.
TEST_F(StarvedSamplingTest, EvidenceReadTakesSixteenSamplesOrItsWholeTime) {
  cpu_set_t cpus{};
  CPU_SET(sched_getcpu(), &cpus);
  std::list<Target> targets;
  for (int index = 0; index < 6; ++index) {
    const Target& target = targets.emplace_back(fmt::format("exec '{}' spin", TARGET_PROGRAM));
    ASSERT_EQ(sched_setaffinity(target.get_pid(), sizeof(cpus), &cpus), 0);
  }
  const Target& target = targets.front();
  ASSERT_EQ(setpriority(PRIO_PROCESS, target.get_pid(), 15), 0);
  const auto count_stops = [&] {
    return parse_leading_number(
        find_field(target.read_proc_file("status"), "voluntary_ctxt_switches").value());
  };
  const EntryPointer file = open_path(target.get_path("evidence")).value();
  // Other load can delay a read outside its samples, and then it ends early.
  int sufficient_read_count = 0;
  for (int index = 0; index < 5; ++index) {
    const uint64_t initial_count = count_stops();
    const TimePoint start_time = Clock::now();
    EXPECT_TRUE(file->read({}, Blocking::kAllowed));
    if (count_stops() - initial_count >= 16 || Clock::now() - start_time >= std::chrono::milliseconds(800))
      ++sufficient_read_count;
  }
  EXPECT_GE(sufficient_read_count, 3);
}

}  // namespace
}  // namespace tgfs::process
