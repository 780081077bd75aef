// A read of stacks that follows one without a worker thread tries the short path first.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

class DirectReadTest : public RaceTest {
 protected:
  Group& open_warm_group() {
    Group& group = open_group({.file = "stack"});
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
    return group;
  }
};

TEST_F(DirectReadTest, MemberThatExitsFailsAlone) {
  Group& group = open_warm_group();
  model_.end_process(5);
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "failed=5 ok=0-4,6-15");
}

TEST_F(DirectReadTest, DelayedMemberTimesOutAlone) {
  Group& group = open_warm_group();
  get_process(5).delay = 1h;
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-4,6-15 timed_out=5");
}

TEST_F(DirectReadTest, MemberThatNeedsAWorkerRepeatsOnlyOneReadOfItsNeighbor) {
  Group& group = open_warm_group();
  get_process(5).needs_worker = true;
  for (const size_t expected_read_count : {3, 4, 5}) {
    EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
    EXPECT_EQ(get_process(4).reads.size(), expected_read_count);
  }
}

TEST_F(DirectReadTest, ReadDoesNotOvertakeABlockedWrite) {
  Group& group = open_warm_group();
  Group& control = open_group();
  get_process(5).delay = 1s;
  recorder_.write_group(control);
  scheduler_.run_for(100ms);
  get_process(5).delay = {};
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
  ASSERT_EQ(get_process(5).writes.size(), 1);
  EXPECT_GT(get_process(5).reads.back().step, get_process(5).writes.begin()->second);
}

}  // namespace
}  // namespace tgfs::simulation
