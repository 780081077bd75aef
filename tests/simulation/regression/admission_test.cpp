// Calls that wait for their admission, and batches of different selectors.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

// A lane runs one operation at a time, and an operation of one node is small.
class AdmissionTest : public RaceTest {
 protected:
  AdmissionTest() : RaceTest({.min_window_size = 1, .max_small_node_count = 1}) {}

  // Occupies the lane of large reads for one round trip. No open can share it.
  Operation& open_other_group(uint64_t client_id = 0) {
    return recorder_.open_group(
        {.file = "stack", .selects_nodes = true, .max_bytes = ++max_bytes_, .client_id = client_id});
  }

  std::vector<Group*> open_batch(const std::vector<Range>& selections,
                                 const std::string& filter = "classes") {
    open_other_group();
    std::vector<Operation*> opens;
    for (const Range& ranks : selections)
      opens.push_back(&recorder_.open_group({.file = "stack", .filter = filter, .ranks = ranks}));
    std::vector<Group*> groups;
    for (Operation* open : opens) groups.push_back(wait_for_result(*open).group);
    scheduler_.run_for(1s);
    return groups;
  }

  std::vector<Operation*> read_batch(const std::vector<Group*>& groups) {
    recorder_.open_group(
        {.file = "stack", .filter = "sum", .selects_nodes = true, .max_bytes = ++max_bytes_});
    scheduler_.run_for(1us);
    std::vector<Operation*> reads;
    for (Group* group : groups) reads.push_back(&recorder_.read_group(*group));
    return reads;
  }

  // Opens all of `selectors` at once. Returns the description of each group, and the latency of its open.
  std::vector<std::pair<std::string, Duration>> open_selectors(const std::vector<std::string>& selectors) {
    GroupService& service = cluster_.get_front_end().get_group_service();
    std::vector<std::pair<std::string, Duration>> results(selectors.size());
    size_t pending_count = selectors.size();
    const TimePoint start_time = scheduler_.get_time();
    open_other_group();
    for (size_t index = 0; index < selectors.size(); ++index) {
      const auto store_result = [&, index](const Result<GroupHandle>& handle) {
        results[index] = {
            handle ? service.format_members(*handle) + " " + format_undecided(service.get_undecided(*handle))
                   : handle.error().message,
            scheduler_.get_time() - start_time};
        --pending_count;
      };
      cluster_.get_daemon(kFrontEndHost).run_task([&] {
        service.open_group(parse_path("jobs/sim/@" + selectors[index] + "/stack").value(), OpenMode::kRead,
                           store_result);
      });
    }
    EXPECT_TRUE(scheduler_.run_until([&] { return pending_count == 0; }, 1min));
    return results;
  }

  uint64_t max_bytes_ = 1 << 20;
};

TEST_F(AdmissionTest, BatchSamplesEachSelectedRankOnce) {
  const std::vector<Group*> groups = open_batch({{1, 8}, {5, 11}, {3, 6}});
  const size_t earlier_count = get_process(5).reads.size();
  const size_t unselected_count = get_process(11).reads.size();
  const std::vector<Operation*> reads = read_batch(groups);
  EXPECT_EQ(get_outcomes(*reads[0]), "ok=1-7");
  EXPECT_EQ(get_outcomes(*reads[1]), "ok=5-10");
  EXPECT_EQ(get_outcomes(*reads[2]), "ok=3-5");
  EXPECT_EQ(get_process(5).reads.size() - earlier_count, 1 + get_process(11).reads.size() - unselected_count);
}

TEST_F(AdmissionTest, FilterThatCannotSelectMembersSharesTheNodesWithEqualSelections) {
  const std::vector<Group*> groups = open_batch({{0, 12}, {3, 16}, {4, 8}}, "threads");
  model_.end_process(7);
  const size_t earlier_count = get_process(5).reads.size();
  const size_t single_count = get_process(15).reads.size();
  const std::vector<Operation*> reads = read_batch(groups);
  EXPECT_EQ(get_outcomes(*reads[0]), "failed=7 ok=0-6,8-11");
  EXPECT_EQ(get_outcomes(*reads[1]), "failed=7 ok=3-6,8-15");
  EXPECT_EQ(get_outcomes(*reads[2]), "failed=7 ok=4-6");
  EXPECT_EQ(get_process(5).reads.size() - earlier_count, get_process(15).reads.size() - single_count);
}

TEST_F(AdmissionTest, BatchWithWhereGivesEachCallTheGroupOfItsOwnOpen) {
  model_.end_process(2);
  const std::string where = fmt::format(":where=weight>={}", get_process(9).get_weight());
  std::vector<std::string> selectors;
  for (const char* ranks :
       {"0-9", "5-13", "9-20", "all", "all:quorum=90%", "0-9:quorum=95%", "3-9:quorum=100%"})
    selectors.push_back(ranks + where);
  const auto results = open_selectors(selectors);
  EXPECT_EQ(get_counter("batched_calls"), selectors.size() - 1);
  for (size_t index = 0; index < selectors.size(); ++index)
    EXPECT_EQ(results[index].first, open_selectors({selectors[index]}).front().first) << selectors[index];
}

TEST_F(AdmissionTest, RankThatIsStuckInWhereCostsOnlyTheOpensThatAwaitIt) {
  get_process(4).stuck_until = scheduler_.get_time() + 3s;
  const auto results =
      open_selectors({"0-7:where=weight!=x", "5-11:where=weight!=x", "0-7:stragglers=skip:where=weight!=x"});
  EXPECT_EQ(results[0].first, "0-7 ");
  EXPECT_EQ(results[1].first, "5-11 ");
  EXPECT_LT(results[1].second, 700ms);
  EXPECT_TRUE(results[2].first.starts_with("0-3,5-7 ")) << results[2].first;
  EXPECT_LT(results[2].second, 1s);
}

TEST_F(AdmissionTest, BatchFetchesContentsThatTheCacheLacks) {
  const std::vector<Group*> groups = open_batch({{0, 8}, {4, 16}});
  for (int index = 0; index < 10; ++index) model_.change_stacks();
  const std::vector<Operation*> reads = read_batch(groups);
  EXPECT_EQ(get_outcomes(*reads[0]), "ok=0-7");
  EXPECT_EQ(get_outcomes(*reads[1]), "ok=4-15");
  EXPECT_EQ(get_counter("pending_operations"), 0);
}

TEST_F(AdmissionTest, StuckRankCostsOnlyTheReadsThatSelectIt) {
  const std::vector<Group*> groups = open_batch({{0, 5}, {5, 12}});
  get_process(4).stuck_until = scheduler_.get_time() + 1min;
  const std::vector<Operation*> reads = read_batch(groups);
  EXPECT_EQ(get_outcomes(*reads[1]), "ok=5-11");
  EXPECT_LT(get_latency(*reads[1]), 500ms);
  EXPECT_EQ(get_outcomes(*reads[0]), "ok=0-3 timed_out=4");
}

TEST_F(AdmissionTest, AbsentRankMakesOnlyItsSelectorsPartial) {
  model_.end_process(2);
  model_.job_ranks.absent_ranks = {{2, {ESRCH, "rank 2 has exited"}}};
  const std::vector<Group*> groups = open_batch({{0, 8}, {3, 8}, {2, 3}});
  GroupService& service = cluster_.get_front_end().get_group_service();
  const Undecided undecided = service.get_undecided(groups[0]->handle.value());
  EXPECT_EQ(undecided.missing_members.names, "2");
  ASSERT_EQ(undecided.causes.size(), 1);
  EXPECT_EQ(undecided.causes.front().error.message, "rank 2 has exited");
  EXPECT_TRUE(service.get_undecided(groups[1]->handle.value()).empty());
  EXPECT_FALSE(groups[2]->handle);
  EXPECT_EQ(get_counter("batched_calls"), 2);
}

TEST_F(AdmissionTest, ReadsOfStuckRanksKeepNoOtherWaiting) {
  std::vector<Group*> groups;
  for (int index = 0; index < 8; ++index) groups.push_back(wait_for_result(open_other_group()).group);
  scheduler_.run_for(1s);
  for (uint32_t rank = 0; rank < 16; rank += 2) get_process(rank).stuck_until = scheduler_.get_time() + 1min;
  for (Group* group : groups) recorder_.read_group(*group);
  EXPECT_LT(get_latency(open_other_group()), 1s);
}

TEST_F(AdmissionTest, ClientsTakeTurns) {
  std::vector<Operation*> opens;
  for (int index = 0; index < 20; ++index) opens.push_back(&open_other_group(/*client_id=*/1));
  scheduler_.run_for(1us);
  wait_for_result(open_other_group(/*client_id=*/2));
  EXPECT_LE(std::ranges::count_if(opens, &Operation::has_returned), 2);
  EXPECT_TRUE(wait_for_result(*opens.back()).group->handle);
}

TEST_F(AdmissionTest, WritesAndStatusPassWaitingReads) {
  std::vector<Operation*> opens;
  for (int index = 0; index < 40; ++index) opens.push_back(&open_other_group());
  EXPECT_EQ(get_outcomes(recorder_.write_group(open_group())), "ok=0-15");
  EXPECT_EQ(get_outcomes(recorder_.read_group(open_group({.file = "status"}))), "ok=0-15");
  EXPECT_LT(std::ranges::count_if(opens, &Operation::has_returned), 10);
}

TEST_F(AdmissionTest, OverloadEndsACallByItsDeadline) {
  Group& group = open_group({.file = "stack", .timeout = 20ms});
  scheduler_.run_for(1s);
  for (int index = 0; index < 200; ++index) open_other_group();
  scheduler_.run_for(1us);
  const Operation& open = recorder_.open_group({.file = "stack", .timeout = 20ms});
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "timed_out=0-15");
  EXPECT_FALSE(wait_for_result(open).group->handle);
  EXPECT_EQ(get_counter("refused_calls"), 2);
}

}  // namespace
}  // namespace tgfs::simulation
