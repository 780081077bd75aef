#include "provider/simulated/workload.h"

#include <gmock/gmock.h>

#include <map>

#include "provider/entry/basic_entries.h"
#include "unit/provider/entry/tree_access.h"

namespace tgfs {
namespace {

using testing::HasSubstr;

constexpr std::string_view kWorkload = R"({"node_count": 3, "initial_node_count": 2, "jobs": [
  {"name": "a", "rank_count": 7, "placement": "block",
   "stacks": [{"ranks": "0-6/2", "frames": ["main", "even"]}, {"ranks": "1,3,5", "frames": ["odd_{rank}"]}],
   "fields": {"z": {"base": -5, "multiplier": -3, "modulus": 7},
              "big": {"base": 0, "multiplier": 9223372036854775807, "modulus": 1e3}},
   "delays": [{"ranks": "4", "delay_ms": 250}]},
  {"name": "b", "rank_count": 5, "placement": "cyclic", "stacks": [{"ranks": "0-4", "frames": []}]},
  {"name": "c", "rank_count": 12, "placement": ["0-1,3-9", "2,10-11", ""],
   "stacks": [{"ranks": "0-11", "frames": ["c"]}]}]})";

EntryPointer create_node(uint32_t node_index) {
  return create_simulated_provider(parse_workload(kWorkload).value(), node_index)->get_root();
}

TEST(WorkloadTest, PlacesRanks) {
  const EntryPointer node = create_node(1);
  EXPECT_EQ(list_path(node, "jobs/a"), "3/ 4/ 5/");
  EXPECT_EQ(list_path(node, "jobs/b"), "1/ 4/");
  EXPECT_EQ(list_path(node, "jobs/c"), "2/ 10/ 11/");
  EXPECT_EQ(read_path(node, "jobs/a/03/stack"), "ENOENT");
  EXPECT_EQ(read_path(node, "proc/1004/status"), read_path(node, "jobs/b/4/status"));
  EXPECT_EQ(open_path(node, "jobs/a/4/ctl").value()->get_delay(), std::chrono::milliseconds(250));
  EXPECT_EQ(list_path(create_node(2), "jobs/a"), "6/");
  EXPECT_EQ(open_path(create_node(2), "jobs/c").value()->describe_job(Blocking::kAllowed)->value().size, 12);
}

TEST(WorkloadTest, FindsRanksInAnyOrder) {
  const EntryPointer job = open_path(create_node(1), "jobs/c").value();
  for (const std::string rank : {"2", "10", "11", "11", "2", "11", "10", "2"}) {
    EXPECT_THAT(read_path(job, rank + "/status"), HasSubstr("\nrank: " + rank + "\n"));
    for (const char* absent_name : {"0", "3", "12", "x"})
      EXPECT_EQ(read_path(job, std::string(absent_name) + "/status"), "ENOENT");
  }
}

TEST(WorkloadTest, ComputesFieldsWithoutOverflow) {
  EXPECT_EQ(read_path(create_node(1), "jobs/a/3/status"),
            "job: a\nrank: 3\nnode: sim1\npid: 1000\nstate: running\nstep_count: 0\nz: 0\nbig: 421\n");
}

TEST(WorkloadTest, AppliesAndRecordsCommands) {
  const EntryPointer process = open_path(create_node(1), "jobs/a/3").value();
  EXPECT_EQ(read_path(process, "stack"), "odd_3\n");
  std::string history;
  for (const char* command :
       {"step\n", "step\n", "mark 7\n", "signal STOP\n", "step\n", "signal USR1\n", "step\n", "step\n"}) {
    ASSERT_EQ(write_path(process, "ctl", {command}), "ok");
    EXPECT_EQ(read_path(process, "history"), history += command);
  }
  EXPECT_EQ(read_path(process, "stack"), "odd_1\n");
  EXPECT_EQ(read_path(process, "thread_stacks"), "thread 0\n  odd_1\n");
  EXPECT_THAT(read_path(process, "status"), HasSubstr("state: stopped\nstep_count: 5\n"));
  EXPECT_EQ(write_path(process, "ctl", {"jump"}), "EINVAL");
  EXPECT_EQ(write_path(process, "ctl", {"kill"}), "ok");
  EXPECT_EQ(write_path(process, "ctl", {"resume"}), "ESRCH");
  EXPECT_EQ(read_path(process, "stack"), "ESRCH");
}

TEST(WorkloadTest, ErrorsNameTheCause) {
  const std::vector<std::array<std::string, 3>> cases{
      {"1,3,5", "1", "stacks has a gap: no item has ranks 3,5"},
      {"1,3,5", "1-5", "stacks[1] overlaps an earlier item in ranks 2,4"},
      {"1,3,5", "1,3,5,7-999999999999", "ranks 7-999999999999, but rank_count is 7"},
      {"1,3,5", "1,x", "jobs[0].stacks[1].ranks"},
      {"2,10-11", "10-11", "placement has a gap: no item has rank 2"},
      {", \"\"]", "]", "node_count (3)"},
      {"cyclic", "round", "got \"round\""},
      {"\"delays\"", "\"delay\"", "unknown key \"delay\""},
      {"\"modulus\": 7", "\"modulus\": 0", "jobs[0].fields.z.modulus"},
      {"\"base\": 0", "\"base\": 9223372036854775807", "fields.big does not fit"},
      {"\"z\"", "\"rank\"", "field name \"rank\""},
      {"\"b\"", "\"a\"", "also named \"a\""},
      {"\"b\"", "\"b/c\"", "not a file name"},
      {"\"rank_count\": 5", "\"rank_count\": 5000000000", "jobs[1].rank_count"},
      {"count\": 2", "count\": 4", "initial_node_count: expected an integer from 0 to 3, got 4"},
      {"250}", "250", "invalid JSON: parse error at line 6"},
      {"250", std::string(100000, '['), "nested deeper"}};
  for (const auto& [original, replacement, expected] : cases) {
    const Result<Workload> workload = parse_workload(expand_placeholder(kWorkload, original, replacement));
    ASSERT_FALSE(workload) << expected;
    EXPECT_THAT(workload.error().message, HasSubstr(expected));
  }
}

TEST(HungJobTest, HasFortyStacksAndOneSpinningRank) {
  const Workload workload = create_hung_job_workload(8).value();
  std::map<std::string, int> rank_counts;
  for (uint32_t rank = 0; rank < workload.rank_count; ++rank) {
    ++rank_counts[read_path(create_simulated_provider(workload, rank / 32)->get_root(),
                            fmt::format("jobs/sim/{}/stack", rank))];
  }
  EXPECT_EQ(rank_counts.size(), 40);
  int spinning_rank_count = 0;
  for (const auto& [stack, rank_count] : rank_counts) {
    EXPECT_NEAR(stack.size(), 4096, 400);
    if (stack.ends_with("spin_on_lock\n")) spinning_rank_count += rank_count;
  }
  EXPECT_EQ(spinning_rank_count, 1);
  EXPECT_TRUE(create_hung_job_workload(1, 1));
  EXPECT_FALSE(create_hung_job_workload(0));
}

}  // namespace
}  // namespace tgfs
