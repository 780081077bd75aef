#include "tgfs/launch/exit_sender.h"

#include <gtest/gtest.h>

#include "unit/protocol/overlay/fake_environment.h"

namespace tgfs {
namespace {

TEST(ExitSenderTest, WaitsWhileDaemonsKeepConfirmingTheirExit) {
  FakeEnvironment environment;
  ExitSender sender(environment, std::vector<DaemonIdentity>(5), StopPolicy::kResumeProven,
                    kExitStallTimeout);
  sender.advance_time();
  for (int index = 0; index < 4; ++index) {
    environment.now += kExitStallTimeout * 3 / 4;
    sender.advance_time();
    ASSERT_EQ(sender.get_unreached_daemons().size(), 0) << index;
    sender.handle_link_closed(environment.last_link, {ECONNRESET, "the daemon has exited"});
  }
  environment.now += kExitStallTimeout;
  sender.advance_time();
  EXPECT_EQ(sender.get_unreached_daemons().size(), 1);
}

}  // namespace
}  // namespace tgfs
