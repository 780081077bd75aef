#include "fixture.h"
#include "provider/process/identity/scanner.h"

namespace tgfs::process {
namespace {

class JobTest : public ProviderTest {
 protected:
  Target start_rank(int rank, std::string_view command) {
    return Target(fmt::format(
        "PMIX_NAMESPACE={} OMPI_COMM_WORLD_RANK={} OMPI_COMM_WORLD_SIZE=12 PROGRAM='{}' exec sh -c '{}'",
        job_name_, rank, TARGET_PROGRAM, command));
  }

  pid_t read_rank_pid(int rank) {
    const std::string status = read_path(fmt::format("jobs/{}/{}/status", job_name_, rank));
    return static_cast<pid_t>(parse_leading_number(find_field(status, "pid").value()));
  }

  std::string job_name_ = fmt::format("test-{}", getpid());
};

TEST_F(JobTest, ListsRanksInNumericOrder) {
  const Target rank_10 = start_rank(10, "exec \"$PROGRAM\" sleep");
  const Target rank_2 = start_rank(2, "exec \"$PROGRAM\" sleep");
  EXPECT_THAT(list_path("jobs"), testing::Contains(job_name_));
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("2", "10"));
  EXPECT_EQ(open_path("jobs/" + job_name_).value()->describe_job(Blocking::kAllowed)->value().size, 12);
  EXPECT_THAT(read_path(rank_2.get_path("status")),
              testing::StartsWith("job: " + job_name_ + "\nrank: 2\nnode: test-node\n"));
}

// Treats each process outside the process group of `target` as another user's.
ProcessReader make_group_reader(const Target& target) {
  return {std::bind_front(probe_process, "test-node"),
          [group_id = getpgid(target.get_pid())](pid_t pid) { return getpgid(pid) == group_id; }};
}

TEST_F(JobTest, OpensAnUnchangedRankWithoutBlocking) {
  const Target rank = start_rank(0, "exec \"$PROGRAM\" sleep");
  ProcessScanner scanner(make_group_reader(rank), "");
  const SnapshotPointer snapshot = scanner.scan_processes().value();
  ASSERT_TRUE(snapshot->ranks.contains(rank.get_pid()));
  for (int iteration = 0; iteration < 10; ++iteration) {
    const Target other_users_process = start_target("sleep");
    EXPECT_EQ(scanner.scan_processes(Blocking::kForbidden).value_or(nullptr), snapshot);
  }
  EXPECT_TRUE(open_path("jobs/" + job_name_).value()->find_child("0", Blocking::kForbidden));
}

TEST_F(JobTest, SubcommandWhoseShellExitsDuringTheScanIsNoCandidate) {
  const Target subcommand = start_rank(
      0, R"(exec perl -e "system(q(\"\$PROGRAM\" sleep; true)); syswrite(STDOUT, qq(1\n)); sleep")");
  const pid_t shell_pid = parse_process_stat(subcommand.read_proc_file("stat")).value().parent_pid;
  const pid_t rank_pid = getpgid(shell_pid);
  // The subcommand is read while its shell exists, and the shell after both have exited.
  ProcessReader reader = make_group_reader(subcommand);
  reader.probe = [shell_pid, subcommand_pid = subcommand.get_pid(), probe = reader.probe](
                     pid_t pid, const auto&... arguments) {
    // A probe that sleeps would be abandoned.
    while (pid == shell_pid && kill(shell_pid, 0) == 0) std::this_thread::yield();
    const Status status = probe(pid, arguments...);
    if (pid == subcommand_pid) kill(pid, SIGKILL);
    return status;
  };
  const SnapshotPointer snapshot = ProcessScanner(reader, "").scan_processes().value();
  EXPECT_THAT(snapshot->jobs.at(job_name_).rank_pids, testing::ElementsAre(testing::Pair(0, rank_pid)));
}

TEST_F(JobTest, RankThatExitsAfterItsProbeIsAbsentWithACause) {
  Target rank = start_rank(0, "exec \"$PROGRAM\" sleep");
  ProcessReader reader = make_group_reader(rank);
  reader.probe = [&rank, probe = reader.probe](const auto&... arguments) {
    return probe(arguments...).map([&] {
      kill(rank.get_pid(), SIGKILL);
      while (waitpid(rank.get_pid(), nullptr, WNOHANG) == 0) std::this_thread::yield();
    });
  };
  const SnapshotPointer snapshot = ProcessScanner(reader, "").scan_processes().value();
  const Job& job = snapshot->jobs.at(job_name_);
  EXPECT_THAT(job.rank_pids, testing::IsEmpty());
  EXPECT_EQ(job.description.absent_ranks.at(0).cause.code, ESRCH);
}

// Probes `target`, which has stopped itself. After the probe's first step, resumes it and calls
// `wait_for_change`.
ProcessInfo probe_during_change(const Target& target, const std::function<void()>& wait_for_change) {
  EXPECT_TRUE(target.wait_for_state('T'));
  ProcessInfo result;
  EXPECT_TRUE(probe_process("test-node", target.get_pid(), nullptr, [&](const ProcessInfo& info) {
    if (std::exchange(result, info).pid != 0) return;
    kill(target.get_pid(), SIGCONT);
    wait_for_change();
  }));
  return result;
}

TEST_F(JobTest, ProbeDuringAnExecDescribesOnlyTheNewProgram) {
  Target rank = start_rank(0, "echo $$; kill -STOP $$; OMPI_COMM_WORLD_RANK=5 exec \"$PROGRAM\" sleep");
  const ProcessInfo info = probe_during_change(rank, [&] { rank.read_number(); });
  EXPECT_EQ(info.access, Access::kReadable);
  EXPECT_EQ(info.stat.command, "stack_target");
  EXPECT_EQ(info.initial_claims.at(0).rank, 5);
  EXPECT_FALSE(info.is_address_space_released());
}

TEST_F(JobTest, ProbeDuringAnExitDescribesNoProgram) {
  const Target rank = start_rank(0, "echo $$; kill -STOP $$; true");
  const ProcessInfo info = probe_during_change(rank, [&] { EXPECT_TRUE(rank.wait_for_state('Z')); });
  EXPECT_EQ(info.access, Access::kExiting);
  EXPECT_THAT(info.arguments, testing::IsEmpty());
}

TEST_F(JobTest, NextOpenNoticesAnExecOfTheSameProgramAndAnExit) {
  Target rank = start_rank(
      0, R"(echo $$; kill -STOP $$; OMPI_COMM_WORLD_RANK=5 exec sh -c "echo 1; kill -STOP $$; true")");
  ASSERT_TRUE(rank.wait_for_state('T'));
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("0"));
  kill(rank.get_pid(), SIGCONT);
  ASSERT_EQ(rank.read_number(), 1);
  EXPECT_THAT(list_path("jobs/" + job_name_), testing::ElementsAre("5"));
  kill(rank.get_pid(), SIGKILL);
  ASSERT_TRUE(rank.wait_for_state('Z'));
  EXPECT_THAT(list_path("jobs"), testing::Not(testing::Contains(job_name_)));
}

TEST_F(JobTest, SkipsWrappersAndHelpers) {
  const Target wrapped = start_rank(0, "timeout --foreground 60 \"$PROGRAM\" sleep; true");
  const Target with_helper = start_rank(1, "exec \"$PROGRAM\" vfork");
  EXPECT_EQ(read_rank_pid(0), wrapped.get_pid());
  EXPECT_EQ(read_rank_pid(1), with_helper.get_pid());
}

TEST_F(JobTest, SkipsTaskThatLaunchesAnotherJob) {
  const Target target = start_rank(0, "PMIX_NAMESPACE=$PMIX_NAMESPACE.inner \"$PROGRAM\" sleep; true");
  EXPECT_THAT(list_path("jobs"), testing::Not(testing::Contains(job_name_)));
  EXPECT_TRUE(open_path("jobs/" + job_name_ + ".inner/0"));
}

}  // namespace
}  // namespace tgfs::process
