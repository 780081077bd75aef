// Opens whose selector is so long that each node gets only its part.
#include "race_fixture.h"

namespace tgfs::simulation {
namespace {

class LongSelectorTest : public RaceTest {
 protected:
  // Returns the members of an open of the even ranks.
  std::string open_even_ranks(const std::string& options = "") {
    std::string ranks = "0";
    for (int rank = 2; rank < 4000; rank += 2) ranks += fmt::format(",{}", rank);
    GroupService& service = cluster_.get_front_end().get_group_service();
    std::optional<std::string> members;
    const TimePoint start_time = scheduler_.get_time();
    cluster_.get_daemon(kFrontEndHost).run_task([&] {
      service.open_group(parse_path("jobs/sim/@" + ranks + options + "/stack").value(), OpenMode::kRead,
                         [&](const Result<GroupHandle>& handle) {
                           members = handle ? service.format_members(*handle) : handle.error().message;
                         });
    });
    EXPECT_TRUE(scheduler_.run_until([&] { return members.has_value(); }, 1min));
    EXPECT_LT(scheduler_.get_time() - start_time, 5s);
    return members.value_or("");
  }

  void pause_for(HostIndex host, Duration duration) {
    pause_daemon(host);
    scheduler_.schedule_after(duration, [this, host] { resume_daemon(host); });
  }
};

TEST_F(LongSelectorTest, LateNodeHasAsLongAsInAnyOpen) {
  for (const Duration duration : {100ms, 2700ms, 3800ms}) {
    pause_for(kNode0, duration);
    EXPECT_EQ(open_even_ranks(), "0,2,4,6,8,10,12,14") << format_duration(duration);
    scheduler_.run_for(10s);
  }
}

TEST_F(LongSelectorTest, HungNodeCostsNeitherALateNodeNorASlowMember) {
  pause_daemon(kNode0);
  pause_for(cluster_.get_node_host(5), 2700ms);
  get_process(2).delay = 3s;
  EXPECT_EQ(open_even_ranks(":where=weight!=x"), "2,4,6,8,10,12,14");
}

}  // namespace
}  // namespace tgfs::simulation
