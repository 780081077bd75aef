// The other members of a node that awaits a stuck one.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

class ReadPreviewTest : public RaceTest {
 protected:
  // Ranks 0 and 2 are on the two nodes of one relay.
  const Operation& start_stuck_read(const GroupSpec& spec) {
    Group& group = open_group(spec);
    scheduler_.run_for(2s);
    for (const uint32_t rank : {0, 2}) get_process(rank).stuck_until = scheduler_.get_time() + 20s;
    return recorder_.read_group(group);
  }
};

TEST_F(ReadPreviewTest, PauseAtTheDeadlineCostsNoOtherMember) {
  for (const GroupSpec& spec : {GroupSpec{.file = "stack"}, {.file = "status", .filter = "sum"}}) {
    model_.change_stacks();
    const Operation& read = start_stuck_read(spec);
    const size_t sample_count = get_process(1).reads.size();
    scheduler_.run_for(4s);
    pause_daemon(kNode0);
    EXPECT_EQ(get_outcomes(read), "ok=1,3-15 timed_out=0,2");
    EXPECT_EQ(get_process(1).reads.size(), sample_count + 1);
    resume_daemon(kNode0);
    scheduler_.run_for(30s);
    EXPECT_EQ(get_counter("pending_operations"), 0);
  }
}

TEST_F(ReadPreviewTest, ReplyReplacesThePreview) {
  Group& group = open_group({.file = "status", .filter = "sum"});
  get_process(0).delay = 4s;
  EXPECT_EQ(get_outcomes(recorder_.read_group(group)), "ok=0-15");
}

}  // namespace
}  // namespace tgfs::simulation
