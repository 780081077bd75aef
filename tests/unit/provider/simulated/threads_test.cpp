// The threads, children, racks and copies of workloads.
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "provider/entry/basic_entries.h"
#include "provider/simulated/workload.h"
#include "unit/provider/entry/tree_access.h"

namespace tgfs {
namespace {

using testing::HasSubstr;

constexpr std::string_view kWorkload = R"({"node_count": 6, "rack_size": 2,
  "frame_lists": {"start": ["clone"], "worker": [{"list": "start"}, "work"]},
  "jobs": [
  {"name": "a", "rank_count": 12, "placement": "block",
   "stacks": [{"ranks": "others", "frames": ["main", "on_{node}"]}, {"racks": "1", "frames": ["main", "hot"]}],
   "threads": [{"count": 2, "frames": [{"list": "worker", "repeat": 2}]},
               {"stacks": [{"ranks": "0-10", "frames": ["idle"]}, {"ranks": "11", "frames": ["busy_{rank}"]}]}],
   "children": [{"count": 2, "frames": ["load"]}, {"frames": ["save"], "threads": [{"frames": ["flush"]}]}],
   "delays": [{"racks": "2", "delay_ms": 7}]},
  {"name": "side{copy}", "copies": 4, "nodes": "0-1", "rank_count": 2, "placement": "cyclic",
   "stacks": [{"ranks": "0-1", "frames": ["poll"], "endings": [[], ["x"], ["y"]], "period_ms": 1}]},
  {"name": "fixed", "nodes": "1,4", "rank_count": 64, "placement": ["0-62", "63"],
   "stacks": [{"ranks": "0-63", "frames": [], "endings": [["x"], ["y"]]}]}]})";

EntryPointer create_node(uint32_t node_index) {
  return create_simulated_provider(parse_workload(kWorkload).value(), node_index)->get_root();
}

TEST(WorkloadThreadsTest, ListsEachThread) {
  const std::string worker = "  clone\n  work\n  clone\n  work\n";
  EXPECT_EQ(
      read_path(create_node(5), "jobs/a/11/thread_stacks"),
      "thread 0\n  main\n  on_sim5\nthread 1\n" + worker + "thread 2\n" + worker + "thread 3\n  busy_11\n");
  EXPECT_THAT(read_path(create_node(2), "jobs/a/4/thread_stacks_source"),
              testing::EndsWith("thread 3\n  idle at a.cpp:13\n"));
}

TEST(WorkloadThreadsTest, SelectsRanksByRack) {
  for (uint32_t rank = 0; rank < 12; ++rank) {
    const uint32_t rack = rank / 4;
    const EntryPointer process = open_path(create_node(rank / 2), fmt::format("jobs/a/{}", rank)).value();
    EXPECT_EQ(read_path(process, "stack"),
              rack == 1 ? "main\nhot\n" : fmt::format("main\non_sim{}\n", rank / 2));
    EXPECT_THAT(read_path(process, "status"), HasSubstr(fmt::format("\nrack: {}\n", rack)));
    EXPECT_EQ(process->get_delay(), std::chrono::milliseconds(rack == 2 ? 7 : 0));
  }
}

TEST(WorkloadThreadsTest, ChildrenAreProcessesOfTheirOwn) {
  const EntryPointer node = create_node(0);
  EXPECT_EQ(list_path(node, "jobs/a/1/children"), "0/ 1/ 2/");
  EXPECT_EQ(read_path(node, "jobs/a/1/children/2/thread_stacks"), "thread 0\n  save\nthread 1\n  flush\n");
  EXPECT_EQ(read_path(node, "proc/1007/status"),
            "node: sim0\npid: 1007\nstate: running\nstep_count: 0\nrack: 0\nparent_pid: 1001\n");
  EXPECT_EQ(write_path(node, "jobs/a/1/children/0/ctl", {"kill"}), "ok");
  EXPECT_EQ(read_path(node, "jobs/a/1/children/1/stack"), "save\n");
  EXPECT_EQ(list_path(node, "jobs/a/0/children"), "0/ 1/ 2/");

  std::vector<EntryPointer> files;
  ASSERT_TRUE(open_path(node, "jobs/a/1/stack").value()->append_child_files(files, Blocking::kForbidden));
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[0]->read({}, Blocking::kForbidden)->view, "load\n");
  EXPECT_EQ(files[1]->read({}, Blocking::kForbidden)->view, "save\n");
}

TEST(WorkloadThreadsTest, JobsExistOnlyOnTheirNodes) {
  EXPECT_EQ(list_path(create_node(1), "jobs"), "a/ side0/ side3/ fixed/");
  EXPECT_EQ(list_path(create_node(2), "jobs"), "a/ side1/");
  EXPECT_EQ(list_path(create_node(3), "jobs/side1"), "1/");
  EXPECT_EQ(list_path(create_node(4), "jobs/fixed"), "63/");
  EXPECT_THAT(read_path(create_node(4), "jobs/side2/0/status"), HasSubstr("job: side2\n"));
}

TEST(WorkloadThreadsTest, StackWithPeriodChangesUnlessStopped) {
  const EntryPointer process = open_path(create_node(0), "jobs/side0/0").value();
  std::set<std::string> stacks;
  while (stacks.size() < 3) stacks.insert(read_path(process, "stack"));
  EXPECT_THAT(stacks, testing::ElementsAre("poll\n", "poll\nx\n", "poll\ny\n"));
  ASSERT_EQ(write_path(process, "ctl", {"stop"}), "ok");
  const std::string stopped_stack = read_path(process, "stack");
  for (int index = 0; index < 20; ++index) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ASSERT_EQ(write_path(process, "ctl", {"stop"}), "ok");
    EXPECT_EQ(read_path(process, "stack"), stopped_stack);
  }
}

TEST(WorkloadThreadsTest, EndingWithoutPeriodDependsOnlyOnTheRank) {
  std::set<std::string> stacks;
  const EntryPointer first_node = create_node(1);
  const EntryPointer restarted_node = create_node(1);
  for (int rank = 0; rank < 63; ++rank) {
    const std::string path = fmt::format("jobs/fixed/{}/stack", rank);
    stacks.insert(read_path(first_node, path));
    EXPECT_EQ(read_path(first_node, path), read_path(restarted_node, path));
  }
  EXPECT_THAT(stacks, testing::ElementsAre("x\n", "y\n"));
}

TEST(WorkloadThreadsTest, ErrorsNameTheCause) {
  const std::vector<std::array<std::string, 3>> cases{
      {"0-10", "0-9", "threads[1].stacks has a gap: no item has rank 10"},
      {R"({"list": "start"})", R"({"list": "worker"})", "an earlier member of frame_lists"},
      {R"("rack_size": 2,)", "", R"("racks" needs "rack_size")"},
      {R"("racks": "2")", R"("racks": "3")",
       "jobs[0].delays[0].racks: expected a non-empty range list within 0-2"},
      {R"("racks": "1")", R"("ranks": "others")", R"(an earlier item also has the ranks "others")"},
      {R"("1,4")", R"("1,6")", "jobs[2].nodes"},
      {"side{copy}", "side", "a name with {copy}"},
      {R"("fixed")", R"("side3")", R"(also named "side3")"},
      {R"("endings": [[], ["x"], ["y"]], )", "", R"("period_ms" needs "endings")"},
      {R"({"stacks": [)", R"({"frames": [], "stacks": [)", R"("stacks" excludes "frames")"},
      {R"("count": 2, "frames": [{)", R"("count": 4096, "frames": [{)", "at most 4096 threads, got 4097"},
      {R"("count": 2, "frames": ["load"])", R"("count": 256, "frames": [])", "at most 256 children, got 257"},
      {R"("worker": [)",
       R"("big": [{"list": "start", "repeat": 65536}], "worker": [{"list": "big", "repeat": 65536}, )",
       "expands by more than"}};
  for (const auto& [original, replacement, expected] : cases) {
    const Result<Workload> workload = parse_workload(expand_placeholder(kWorkload, original, replacement));
    ASSERT_FALSE(workload) << expected;
    EXPECT_THAT(workload.error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace tgfs
