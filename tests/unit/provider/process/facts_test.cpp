#include <sched.h>

#include "fixture.h"
#include "provider/process/process.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;
using FactsTest = ProviderTest;

TEST_F(FactsTest, SortsAndEscapesEnvironment) {
  const Target target(fmt::format("exec env -i B='x=1\nA: 2' A= '{}' sleep", TARGET_PROGRAM));
  EXPECT_EQ(read_path(target.get_path("environment")), "A: \nB: x=1\\x0aA: 2\n");
}

TEST_F(FactsTest, ShowsSoftAndHardLimits) {
  const Target target(fmt::format("ulimit -n 200; ulimit -Sn 100; exec '{}' sleep", TARGET_PROGRAM));
  EXPECT_THAT(read_path(target.get_path("limits")), HasSubstr("\nopen_files: 100\nopen_files_hard: 200\n"));
}

TEST_F(FactsTest, ShowsDescriptorsWithoutInodeNumbers) {
  const Target target = start_copy("exec ./program sleep 5<library.so 6>>log 7<>/dev/null");
  const std::string text = read_path(target.get_path("descriptors"));
  EXPECT_EQ(find_field(text, "1"), "-w pipe");
  EXPECT_THAT(text,
              HasSubstr(fmt::format("5: r- {0}/library.so\n6: -w {0}/log\n7: rw /dev/null\n", directory_)));
  EXPECT_EQ(find_field(text, "count"), std::to_string(std::ranges::count(text, '\n') - 1));
}

TEST_F(FactsTest, NamesThreadWithOtherAffinity) {
  const Target target = start_target("two-threads");
  const auto thread_ids = Process::open(target.get_pid()).value()->list_threads().value();
  const int cpu = sched_getcpu();
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  const std::string all_cpus(find_field(target.read_proc_file("status"), "Cpus_allowed_list").value());
  ASSERT_EQ(sched_setaffinity(thread_ids[0], sizeof cpus, &cpus), 0);
  ASSERT_EQ(sched_setaffinity(thread_ids[1], sizeof cpus, &cpus), 0);
  const std::string text = read_path(target.get_path("affinity"));
  EXPECT_THAT(text, testing::StartsWith(fmt::format("cpus: {}\ncpu_count: 1\n", cpu)));
  EXPECT_EQ(find_field(text, "thread 1"), std::nullopt);
  EXPECT_EQ(find_field(text, "thread 2").value_or(std::to_string(cpu)), all_cpus);
}

TEST_F(FactsTest, ShowsMemoryAfterMainThreadHasExited) {
  const Target target = start_target("exit-main-thread");
  ASSERT_TRUE(target.wait_for_state('Z'));
  const std::string text = read_path(target.get_path("memory"));
  EXPECT_GT(parse_leading_number(find_field(text, "rss_kb").value_or("")), 0) << text;
  EXPECT_EQ(find_field(text, "virtual_kb"), find_field(read_path(target.get_path("status")), "virtual_kb"));
  EXPECT_THAT(read_path(target.get_path("environment")), HasSubstr("PATH: "));
  EXPECT_THAT(read_path(target.get_path("descriptors")), HasSubstr("1: -w pipe\n"));
}

}  // namespace
}  // namespace tgfs::process
