#include <glob.h>
#include <sys/stat.h>

#include "fixture.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using ControlTest = ProviderTest;

TEST_F(ControlTest, ReportsStopOnlyOnceProcessHasStopped) {
  const Target target = start_target("thread");
  for (int iteration = 0; iteration < 20; ++iteration) {
    ASSERT_EQ(write_path(target.get_path("ctl"), "stop\n"), "ok");
    ASSERT_EQ(target.get_state(), 'T');
    ASSERT_EQ(find_field(read_path(target.get_path("status")), "state"), "stopped");
    ASSERT_EQ(write_path(target.get_path("ctl"), "resume\n"), "ok");
    ASSERT_EQ(find_field(read_path(target.get_path("status")), "state"), "running");
  }
}

TEST_F(ControlTest, ReportsStopInUninterruptibleSleepAsInProgress) {
  const Target target = start_target("vfork");
  ASSERT_TRUE(target.wait_for_state('D'));
  EXPECT_THAT(write_path(target.get_path("ctl"), "stop"), StartsWith("EINPROGRESS"));
}

TEST_F(ControlTest, ReleaseWithdrawsOnlyItsOwnPendingStop) {
  const Target target = start_target("vfork");
  ASSERT_TRUE(target.wait_for_state('D'));
  const auto lease_and_get_pending_signals = [&] {
    EXPECT_THAT(write_path(target.get_path("ctl"), "stop_for 1h"), StartsWith("EINPROGRESS"));
    EXPECT_EQ(write_path(target.get_path("ctl"), "release"), "ok");
    const std::string status = target.read_proc_file("status");
    return parse_leading_number(find_field(status, "SigPnd").value_or(""), 16) |
           parse_leading_number(find_field(status, "ShdPnd").value_or(""), 16);
  };
  EXPECT_EQ(lease_and_get_pending_signals(), 0);
  kill(target.get_pid(), SIGSTOP);
  EXPECT_EQ(lease_and_get_pending_signals(), 1U << (SIGSTOP - 1));
}

TEST_F(ControlTest, ResumesOnlyProcessesThatItStopped) {
  const Target stopped_by_provider = start_target("sleep");
  const Target stopped_by_user = start_target("sleep");
  kill(stopped_by_user.get_pid(), SIGSTOP);
  ASSERT_TRUE(stopped_by_user.wait_for_state('T'));
  ASSERT_EQ(write_path(stopped_by_provider.get_path("ctl"), "stop"), "ok");
  ASSERT_EQ(write_path(stopped_by_user.get_path("ctl"), "stop"), "ok");
  EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
  EXPECT_NE(stopped_by_provider.get_state(), 'T');
  EXPECT_EQ(stopped_by_user.get_state(), 'T');
}

TEST_F(ControlTest, TreatsStopSignalAsAnotherProgramsStop) {
  const Target target = start_target("sleep");
  ASSERT_EQ(write_path(target.get_path("ctl"), "signal STOP"), "ok");
  ASSERT_TRUE(target.wait_for_state('T'));
  EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
  EXPECT_EQ(target.get_state(), 'T');
}

TEST_F(ControlTest, NamesStopWhoseMarkerIsLost) {
  const Target target = start_target("spin");
  ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  kill(target.get_pid(), SIGCONT);
  kill(target.get_pid(), SIGSTOP);
  ASSERT_TRUE(target.wait_for_state('T'));
  EXPECT_THAT(provider_->end_stops(StopPolicy::kResumeProven).value(),
              testing::ElementsAre(testing::EndsWith(fmt::format("/proc/{}", target.get_pid()))));
  EXPECT_EQ(target.get_state(), 'T');
  EXPECT_THAT(provider_->end_stops(StopPolicy::kResumeUnproven).value(), testing::IsEmpty());
  EXPECT_NE(target.get_state(), 'T');
}

TEST_F(ControlTest, IgnoresRowThatAnotherUserCouldHaveWritten) {
  const Target target = start_target("sleep");
  ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  const uint64_t key = Process::open(target.get_pid()).value()->get_key();
  glob_t matches{};
  ASSERT_EQ(
      glob(fmt::format("{{/tmp,/dev/shm}}/tgfs-stopped-*-{}", key).c_str(), GLOB_BRACE, nullptr, &matches),
      0);
  const std::vector<std::string> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  globfree(&matches);
  for (const mode_t mode : {0622, 0600}) {
    for (const std::string& path : paths) ASSERT_EQ(chmod(path.c_str(), mode), 0);
    EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
    EXPECT_EQ(target.get_state() == 'T', mode != 0600);
  }
}

TEST_F(ControlTest, RefusesStopAfterFinalResume) {
  const Target target = start_target("sleep");
  EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
  EXPECT_THAT(write_path(target.get_path("ctl"), "stop"), StartsWith("ESHUTDOWN"));
  EXPECT_NE(target.get_state(), 'T');
}

TEST_F(ControlTest, EndsLeaseUnlessRenewedOrMadePermanent) {
  const Target renewed = start_target("sleep");
  const Target permanent = start_target("sleep");
  const Target expiring = start_target("sleep");
  ASSERT_EQ(write_path(renewed.get_path("ctl"), "stop_for 2s"), "ok");
  ASSERT_EQ(write_path(renewed.get_path("ctl"), "renew 1h"), "ok");
  ASSERT_EQ(write_path(permanent.get_path("ctl"), "stop_for 2s"), "ok");
  ASSERT_EQ(write_path(permanent.get_path("ctl"), "stop"), "ok");
  ASSERT_EQ(write_path(permanent.get_path("ctl"), "stop_for 1ms"), "ok");
  ASSERT_EQ(write_path(expiring.get_path("ctl"), "stop_for 2s"), "ok");
  EXPECT_TRUE(expiring.wait_for_state('S'));
  EXPECT_THAT(write_path(expiring.get_path("ctl"), "renew 1h"), StartsWith("ENOLCK"));
  EXPECT_EQ(renewed.get_state(), 'T');
  EXPECT_EQ(permanent.get_state(), 'T');
}

TEST_F(ControlTest, ConfirmsLeaseThatIsShorterThanTheStop) {
  const Target target = start_target("sleep");
  for (int iteration = 0; iteration < 20; ++iteration) {
    ASSERT_TRUE(target.wait_for_state('S'));
    ASSERT_EQ(write_path(target.get_path("ctl"), "stop_for 0.001ms"), "ok");
  }
  EXPECT_TRUE(target.wait_for_state('S'));
}

TEST_F(ControlTest, ReleasesOnlyTheCallersLease) {
  const Target target = start_target("sleep");
  const auto apply_commands = [&](std::initializer_list<const char*> commands) {
    for (const char* command : commands)
      EXPECT_EQ(write_path(target.get_path("ctl"), command), "ok") << command;
    return std::string(find_field(read_path(target.get_path("status")), "state").value_or(""));
  };
  EXPECT_EQ(apply_commands({"stop_for 1h", "stop_for 1h first", "renew 1h first", "release"}), "stopped");
  EXPECT_THAT(write_path(target.get_path("ctl"), "release"), StartsWith("ENOLCK"));
  EXPECT_EQ(apply_commands({"release first"}), "running");
  EXPECT_EQ(apply_commands({"stop_for 1h", "stop_for 2h"}), "stopped");
  EXPECT_THAT(write_path(target.get_path("ctl"), "release"), StartsWith("ENOTUNIQ"));
  EXPECT_EQ(apply_commands({"resume"}), "running");
  EXPECT_THAT(write_path(target.get_path("ctl"), "release"), StartsWith("ENOLCK"));
  EXPECT_EQ(apply_commands({"stop_for 1h", "stop", "release"}), "stopped");
}

TEST_F(ControlTest, ForgetsStopThatAnotherProgramHasEnded) {
  const Target leased = start_target("spin");
  const Target permanent = start_target("spin");
  ASSERT_EQ(write_path(leased.get_path("ctl"), "stop_for 1h"), "ok");
  ASSERT_EQ(write_path(permanent.get_path("ctl"), "stop"), "ok");
  for (const Target* target : {&leased, &permanent}) {
    kill(target->get_pid(), SIGCONT);
    EXPECT_THAT(write_path(target->get_path("ctl"), "renew 1h"), StartsWith("ENOLCK"));
    kill(target->get_pid(), SIGSTOP);
    ASSERT_TRUE(target->wait_for_state('T'));
  }
  EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
  EXPECT_EQ(leased.get_state(), 'T');
  EXPECT_EQ(permanent.get_state(), 'T');
}

// The parameters are the target's mode and its state while it is not stopped.
class ControlDuringReadsTest : public ControlTest,
                               public testing::WithParamInterface<std::pair<const char*, const char*>> {
 protected:
  void expect_states(std::string_view state, std::string_view scheduler_state) {
    for (int iteration = 0; iteration < 20; ++iteration) {
      EXPECT_THAT(read_path(target_.get_path("status")),
                  HasSubstr(fmt::format("\nstate: {}\nscheduler_state: {}", state, scheduler_state)));
    }
  }

  void apply_command(const char* command) {
    EXPECT_EQ(write_path(target_.get_path("ctl"), command), "ok") << command;
  }

  void SetUp() override {
    ASSERT_TRUE(target_.wait_for_state(GetParam().second[0]));
    reader_ = std::jthread([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) read_path(target_.get_path("registers"));
    });
  }

  const Target target_ = start_target(GetParam().first);
  std::jthread reader_;
};

TEST_P(ControlDuringReadsTest, ShowsOnlyTheStopsOfCommands) {
  expect_states("running", GetParam().second);
  for (int iteration = 0; iteration < 10; ++iteration) {
    apply_command("stop");
    expect_states("stopped", "T");
    apply_command("resume");
    expect_states("running", "");
  }
}

TEST_P(ControlDuringReadsTest, KeepsTheStopOfAnotherProgram) {
  kill(target_.get_pid(), SIGSTOP);
  ASSERT_TRUE(wait_until(
      kTestTimeout, [&] { return find_field(read_path(target_.get_path("status")), "state") == "stopped"; }));
  for (int iteration = 0; iteration < 30; ++iteration) {
    for (const char* command : {"stop_for 1h", "renew 1h", "release"}) apply_command(command);
  }
  apply_command("stop");
  EXPECT_TRUE(provider_->end_stops(StopPolicy::kResumeProven));
  expect_states("stopped", "T");
}

INSTANTIATE_TEST_SUITE_P(Modes, ControlDuringReadsTest,
                         testing::Values(std::pair("spin", "R"), std::pair("sleep", "S")));

TEST_F(ControlTest, EndsLeaseWhenProviderIsKilled) {
  const Target leased = start_target("sleep");
  const Target permanent = start_target("sleep");
  const auto stop_and_die = [&] {
    write_path(permanent.get_path("ctl"), "stop_for 1h");
    write_path(permanent.get_path("ctl"), "stop");
    if (write_path(leased.get_path("ctl"), "stop_for 1h") == "ok") raise(SIGKILL);
  };
  EXPECT_EXIT(stop_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_TRUE(leased.wait_for_state('S'));
  EXPECT_EQ(permanent.get_state(), 'T');
}

TEST_F(ControlTest, RefusesCommandsToZombie) {
  const Target target = start_target("sleep");
  ASSERT_EQ(write_path(target.get_path("ctl"), "signal TERM"), "ok");
  ASSERT_TRUE(target.wait_for_state('Z'));
  EXPECT_EQ(find_field(read_path(target.get_path("status")), "state"), "zombie");
  EXPECT_THAT(read_path(target.get_path("stack")), StartsWith("ESRCH"));
  EXPECT_EQ(write_path(target.get_path("ctl"), "kill"), "ESRCH: process exited");
}

TEST_F(ControlTest, FailsPinnedEntryAfterExit) {
  Target target = start_target("sleep");
  const EntryPointer directory = open_path(target.get_path("")).value();
  target.kill_and_reap();
  for (const char* name : {"affinity", "cmdline", "descriptors", "environment", "limits", "memory",
                           "registers", "stack", "status", "thread_stacks"}) {
    const auto content =
        directory->find_child(name, Blocking::kAllowed).value()->read({}, Blocking::kAllowed);
    ASSERT_FALSE(content) << name;
    EXPECT_EQ(content.error().code, ESRCH) << name;
  }
}

TEST_F(ControlTest, NeverSignalsDaemon) {
  const Target target = start_copy("mv program tgfsd && exec ./tgfsd sleep");
  for (const char* command : {"stop", "kill", "signal TERM", "signal STOP"}) {
    EXPECT_THAT(write_path(target.get_path("ctl"), command), StartsWith("EPERM"));
  }
  EXPECT_TRUE(target.wait_for_state('S'));
}

TEST_F(ControlTest, RefusesInvalidCommands) {
  const Target target = start_target("sleep");
  for (const char* command :
       {"step", "mark a", "halt", "signal NONE", "stop_for", "stop_for 5", "renew -1s", "release a b"}) {
    EXPECT_THAT(write_path(target.get_path("ctl"), command), StartsWith("EINVAL"));
  }
  EXPECT_THAT(write_path(target.get_path("stack"), "stop"), StartsWith("EACCES"));
}

TEST_F(ControlTest, KeepsCommandNameOnOneLine) {
  const Target target = start_copy("mv program 'a) \nrank: 9' && exec './a) \nrank: 9' sleep");
  const std::string status = read_path(target.get_path("status"));
  EXPECT_THAT(status, HasSubstr("command: a) \\x0arank: 9\n"));
  EXPECT_EQ(find_field(status, "parent_pid"), std::to_string(getpid()));
  EXPECT_EQ(read_path(target.get_path("cmdline")), "./a) \\x0arank: 9 sleep\n");
}

TEST_F(ControlTest, MeasuresRecentCpuUsage) {
  const Target target = start_target("spin");
  const auto is_idle = [&] {
    return find_field(read_path(target.get_path("status")), "cpu_percent") == "0.0";
  };
  EXPECT_TRUE(wait_until(kTestTimeout, std::not_fn(is_idle)));
  ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  EXPECT_TRUE(wait_until(kTestTimeout, is_idle));
}

}  // namespace
}  // namespace tgfs::process
