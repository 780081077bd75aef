#include "tree_builder.h"

namespace tgfs::process {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;
using testing::Pair;

constexpr const char* kProxy = "hydra_pmi_proxy --control-port login:4001 --pgid 0";

std::string format_slurm_variables(int rank, int size) {
  return fmt::format("SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID={} SLURM_NTASKS={}", rank, size);
}

std::string format_torch_variables(int rank, int size, std::string_view extra = "") {
  return fmt::format("MASTER_ADDR=a MASTER_PORT=1 RANK={} WORLD_SIZE={} {}", rank, size, extra);
}

class JobTableTest : public testing::Test, protected TreeBuilder {
 protected:
  pid_t start_slurm_task(int rank, int size, std::string_view command_line, const std::string& extra = "") {
    if (step_daemon_pid_ == 0) step_daemon_pid_ = start_program(kInitPid, "slurmstepd");
    return start_program(step_daemon_pid_, command_line, format_slurm_variables(rank, size) + ' ' + extra);
  }

  // Expects `name` to be the only job.
  const Job& scan_only_job(const std::string& name) {
    const JobTable& jobs = scan_jobs();
    EXPECT_THAT(jobs, ElementsAre(Key(name)));
    return jobs.at(name);
  }

  pid_t step_daemon_pid_ = 0;
};

TEST_F(JobTableTest, InnermostLauncherNamesTheJobAndOuterOnesAreAliases) {
  const pid_t proxy = start_slurm_task(0, 1, kProxy);
  const pid_t first = start_program(proxy, "solver", "PMI_RANK=0 PMI_SIZE=2");
  const pid_t second = start_program(proxy, "solver", "PMI_RANK=1 PMI_SIZE=2");
  EXPECT_THAT(scan_only_job("mpich-login-4001").rank_pids, ElementsAre(Pair(0, first), Pair(1, second)));
  EXPECT_EQ(find_job(scan_jobs(), "7.0").value()->rank_pids.size(), 2);
}

TEST_F(JobTableTest, TaskThatRunsAnotherJobStaysARankIfItsPeersDoNot) {
  const pid_t task = start_slurm_task(0, 2, "bash run.sh");
  start_program(start_program(task, kProxy), "solver", "PMI_RANK=0 PMI_SIZE=1");
  const pid_t peer = start_slurm_task(1, 2, "monitor");
  EXPECT_THAT(scan_jobs().at("7.0").rank_pids, ElementsAre(Pair(0, task), Pair(1, peer)));
}

TEST_F(JobTableTest, VariablesExportedToAllTasksDoNotNameTheJob) {
  for (const int rank : {0, 1}) start_slurm_task(rank, 2, "solver", format_torch_variables(0, 1));
  EXPECT_EQ(scan_only_job("7.0").rank_pids.size(), 2);
}

TEST_F(JobTableTest, JobIsNotSplitWhileRanksCopyTheirVariables) {
  const pid_t early = start_program(start_slurm_task(0, 2, "bash run.sh"), "train");
  const pid_t late = start_program(start_slurm_task(1, 2, "bash run.sh"), "train");
  set_variables(early, format_torch_variables(0, 2));
  start_program(early, "compile_worker");
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, early), Pair(1, late)));
  EXPECT_TRUE(find_job(scan_jobs(), "torch-a-1"));
}

TEST_F(JobTableTest, WorkersThatSetTheirVariablesReplaceTheirParent) {
  const pid_t parent = start_slurm_task(0, 1, "train", format_torch_variables(0, 1));
  scan_only_job("torch-a-1");
  start_program(parent, "resource_tracker");
  const std::array workers{start_program(parent, "spawn_main"), start_program(parent, "spawn_main")};
  scan_jobs();
  for (const int rank : {0, 1}) set_variables(workers[rank], format_torch_variables(rank, 2));
  EXPECT_THAT(scan_only_job("torch-a-1").rank_pids, ElementsAre(Pair(0, workers[0]), Pair(1, workers[1])));
}

TEST_F(JobTableTest, ParentThatKeepsItsLastChildsVariablesIsNoRank) {
  const pid_t parent = start_program(get_shell_pid(), "launch");
  std::vector<pid_t> pids;
  for (const int rank : {0, 1}) {
    set_variables(parent, format_torch_variables(rank, 2));
    pids.push_back(start_program(parent, "train"));
  }
  EXPECT_THAT(scan_only_job("torch-a-1").rank_pids, ElementsAre(Pair(0, pids[0]), Pair(1, pids[1])));
}

TEST_F(JobTableTest, RankThatStartsTheOtherRanksStaysARank) {
  const pid_t first = start_program(get_shell_pid(), "train", format_torch_variables(0, 2));
  const pid_t second = start_program(first, "train", format_torch_variables(1, 2));
  fork_process(first);
  EXPECT_THAT(scan_only_job("torch-a-1").rank_pids, ElementsAre(Pair(0, first), Pair(1, second)));
}

TEST_F(JobTableTest, NoPeerDecidesBetweenAParentAndItsChild) {
  const std::array pids{start_slurm_task(0, 2, "solver"), start_slurm_task(1, 2, "solver")};
  start_program(pids[0], "convert a b");
  get_process(pids[1]).stat.cpu_ticks = 900;
  EXPECT_EQ(scan_only_job("7.0").rank_pids.at(0), pids[0]) << "it cannot await its child";
  get_process(pids[0]).can_await_child = true;
  EXPECT_EQ(scan_only_job("7.0").description.absent_ranks.at(0).cause.code, ENOTUNIQ);
}

TEST_F(JobTableTest, RankDoesNotMoveDuringItsStop) {
  const pid_t driver = start_slurm_task(0, 1, "driver");
  const pid_t shell = start_program(driver, "bash -c");
  scan_jobs();
  get_process(driver).stat.state = 'T';
  const pid_t solver = start_program(shell, "solver");
  get_process(solver).library = CommunicationLibrary::kMpi;
  EXPECT_EQ(scan_only_job("7.0").rank_pids.at(0), driver);
  get_process(driver).stat.state = 'S';
  EXPECT_EQ(scan_only_job("7.0").rank_pids.at(0), solver);
}

TEST_F(JobTableTest, ProgramThatLaterRunsAUtilityIsTheRank) {
  const pid_t pid = start_slurm_task(0, 1, "solver");
  advance_time(1000);
  start_program(start_program(pid, "bash -c"), "tee log");
  get_process(pid).can_await_child = true;
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, pid)));
}

TEST_F(JobTableTest, ProgramThatRunsAUtilityAtOnceIsTheRank) {
  const pid_t pid = start_slurm_task(0, 1, "solver");
  start_program(start_program(pid, "bash -c"), "tee log");
  get_process(pid).can_await_child = true;
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, pid)));
}

TEST_F(JobTableTest, SubcommandThatIsFirstReadDuringItsExitIsNotTheRank) {
  const pid_t pid = start_slurm_task(0, 1, "solver");
  ProcessInfo& subcommand = get_process(start_program(pid, "tee log"));
  subcommand = {.pid = subcommand.pid, .stat = subcommand.stat, .access = Access::kExiting};
  get_process(pid).can_await_child = true;
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, pid)));
}

TEST_F(JobTableTest, ScanBeforeTheFirstForkDoesNotMakeAWrapperTheRank) {
  const pid_t wrapper = start_slurm_task(0, 1, "supervise");
  scan_jobs();
  const pid_t program = start_program(wrapper, "solver");
  get_process(wrapper).can_await_child = true;
  EXPECT_EQ(scan_only_job("7.0").description.absent_ranks.at(0).cause.code, ENOTUNIQ);
  get_process(program).library = CommunicationLibrary::kOther;
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, program)));
}

TEST_F(JobTableTest, CpuTimeOfPollingDoesNotMakeAWrapperTheRank) {
  const pid_t wrapper = start_slurm_task(0, 1, "supervise");
  get_process(start_program(wrapper, "solver")).stat.cpu_ticks = 900'000;
  get_process(wrapper).stat.cpu_ticks = 900;
  get_process(wrapper).can_await_child = true;
  EXPECT_EQ(scan_only_job("7.0").description.absent_ranks.at(0).cause.code, ENOTUNIQ);
}

// The parameters are in clock ticks: the child's delay, the parent's CPU time and the child's.
class JobTableTimingTest : public JobTableTest,
                           public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(JobTableTimingTest, NoTimeSelectsTheParentOrItsChild) {
  const auto [delay_ticks, parent_ticks, child_ticks] = GetParam();
  const pid_t parent = start_slurm_task(0, 1, "supervise");
  scan_jobs();
  advance_time(delay_ticks);
  get_process(start_program(parent, "solver")).stat.cpu_ticks = child_ticks;
  get_process(parent).stat.cpu_ticks = parent_ticks;
  get_process(parent).can_await_child = true;
  for (const char* scan : {"a later scan", "the first scan"}) {
    EXPECT_EQ(scan_only_job("7.0").description.absent_ranks.at(0).cause.code, ENOTUNIQ) << scan;
    forget_scans();
  }
}

INSTANTIATE_TEST_SUITE_P(Times, JobTableTimingTest,
                         testing::Combine(testing::Values(0, 30, 9000), testing::Values(0, 900),
                                          testing::Values(0, 9000)));

TEST_F(JobTableTest, OneWrapperWithoutItsProgramDoesNotMakeTheOtherWrappersRanks) {
  for (const int rank : {0, 1}) {
    const pid_t wrapper = start_slurm_task(rank, 3, "supervise");
    start_program(wrapper, "solver");
    get_process(wrapper).can_await_child = true;
  }
  start_slurm_task(2, 3, "supervise");
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Key(2)));
}

TEST_F(JobTableTest, ProgramIsTheRankWhileItsPeersStillRunTheScriptsFirstUtility) {
  const std::array shells{start_slurm_task(0, 2, "bash run.sh"), start_slurm_task(1, 2, "bash run.sh")};
  const pid_t utility = start_program(shells[0], "tee input");
  start_program(shells[1], "tee input");
  scan_jobs();
  end_process(utility);
  const pid_t program = start_program(shells[0], "solver");
  EXPECT_THAT(scan_only_job("7.0").rank_pids, ElementsAre(Pair(0, program)));
}

TEST_F(JobTableTest, ChildDoesNotReplaceARankThatWasNeverReadable) {
  const pid_t rank = start_slurm_task(0, 2, "solver");
  start_slurm_task(1, 2, "solver");
  const auto claims = get_process(rank).initial_claims;
  for (const Access access : {Access::kBlocked, Access::kNotDumpable, Access::kExiting}) {
    for (const bool is_forked : {true, false}) {
      const pid_t child = is_forked ? fork_process(rank) : start_program(rank, "loader");
      get_process(child).initial_claims = claims;
      get_process(rank).initial_claims.clear();
      get_process(rank).access = access;
      forget_scans();
      const Job& job = scan_only_job("7.0");
      EXPECT_THAT(job.rank_pids, ElementsAre(Key(1))) << describe_processes();
      EXPECT_EQ(job.description.absent_ranks.at(0).rank, 0);
      end_process(child);
    }
  }
}

TEST_F(JobTableTest, TwoProgramsBelowAWrapperAreAmbiguous) {
  const pid_t wrapper = start_slurm_task(0, 1, "bash run.sh");
  const std::array pids{start_program(wrapper, "first"), start_program(wrapper, "second")};
  const auto absent_ranks = scan_only_job("7.0").description.absent_ranks;
  ASSERT_EQ(absent_ranks.size(), 1);
  EXPECT_EQ(absent_ranks[0].cause.code, ENOTUNIQ);
  for (const pid_t pid : pids)
    EXPECT_THAT(absent_ranks[0].cause.message, HasSubstr(fmt::format("PID {}", pid)));
}

TEST_F(JobTableTest, SecondJobWithTheSameVariablesMakesPinnedRanksAmbiguous) {
  start_program(get_shell_pid(), "train", format_torch_variables(0, 1));
  EXPECT_EQ(scan_only_job("torch-a-1").rank_pids.size(), 1);
  const pid_t second = start_program(get_shell_pid(), "train", format_torch_variables(0, 1));
  EXPECT_EQ(scan_only_job("torch-a-1").description.absent_ranks.at(0).cause.code, ENOTUNIQ);

  for (const pid_t pid : {second - 1, second}) get_process(pid).network_namespace = pid;
  EXPECT_EQ(scan_jobs().size(), 2);
  EXPECT_EQ(find_job(scan_jobs(), "torch-a-1").error().code, ENOTUNIQ);
}

TEST_F(JobTableTest, SpawnedRankIsAJobUntilItsGroupsNumberIsReadable) {
  const pid_t proxy = start_program(get_shell_pid(), kProxy);
  std::vector<pid_t> pids;
  for (const char* spawned : {"0", "1", "1"}) {
    for (const int rank : {0, 1})
      pids.push_back(start_program(proxy, "solver",
                                   fmt::format("PMI_SPAWNED={} PMI_RANK={} PMI_SIZE=2", spawned, rank)));
  }
  EXPECT_EQ(scan_jobs().size(), 5);
  const Job& job = scan_jobs().at(fmt::format("mpich-login-4001.pid{}.cn1", pids[3]));
  EXPECT_THAT(job.rank_pids, ElementsAre(Pair(1, pids[3])));
  EXPECT_THAT(job.description.absent_ranks.at(0).cause.message, HasSubstr("not readable"));
  for (const uint32_t index : {2, 3, 4, 5}) get_process(pids[index]).spawned_group_number = index / 2;
  EXPECT_THAT(scan_jobs(),
              ElementsAre(Key("mpich-login-4001"), Key("mpich-login-4001.1"), Key("mpich-login-4001.2")));
  end_process(pids[2]);
  end_process(pids[3]);
  EXPECT_THAT(scan_jobs().at("mpich-login-4001.2").rank_pids,
              ElementsAre(Pair(0, pids[4]), Pair(1, pids[5])));
}

TEST_F(JobTableTest, JobMadeByHandOutlivesItsShell) {
  const std::array pids{start_program(get_shell_pid(), "server", "PMI_JOBID=job PMI_RANK=0"),
                        start_program(get_shell_pid(), "client", "PMI_JOBID=job PMI_RANK=1")};
  end_process(get_shell_pid());
  EXPECT_THAT(scan_only_job("job").rank_pids, ElementsAre(Pair(0, pids[0]), Pair(1, pids[1])));
}

TEST(UnseenRankTest, IsAbsentOnlyIfThisNodeRanIt) {
  const auto list_absent_ranks = [](const char* launcher, const std::string& variables) {
    TreeBuilder builder;
    builder.start_program(builder.start_program(builder.get_shell_pid(), launcher), "solver", variables);
    std::string ranks;
    for (const AbsentRank& absent : builder.scan_jobs().begin()->second.description.absent_ranks)
      ranks += std::to_string(absent.rank.value_or(9));
    return ranks;
  };
  EXPECT_EQ(list_absent_ranks("slurmstepd", format_slurm_variables(1, 6) + " SLURM_GTIDS=1,3,5"), "35");
  EXPECT_EQ(list_absent_ranks("torchrun", format_torch_variables(
                                              3, 4, "TORCHELASTIC_RUN_ID=a LOCAL_RANK=1 LOCAL_WORLD_SIZE=2")),
            "2");
  EXPECT_EQ(list_absent_ranks(kProxy, "PMI_RANK=1 PMI_SIZE=3 MPI_LOCALNRANKS=3"), "02");
  EXPECT_EQ(list_absent_ranks(kProxy, "PMI_RANK=1 PMI_SIZE=3 MPI_LOCALNRANKS=2"), "");
}

TEST_F(JobTableTest, UnreadableSiblingOfARankIsNamed) {
  start_slurm_task(0, 2, "solver");
  ProcessInfo& sibling = get_process(start_slurm_task(1, 2, "solver"));
  sibling.access = Access::kNotDumpable;
  sibling.initial_claims.clear();
  const AbsentRank absent = scan_only_job("7.0").description.absent_ranks.at(0);
  EXPECT_FALSE(absent.rank);
  EXPECT_THAT(absent.cause.message, HasSubstr(fmt::format("PID {} (solver) may be a rank", sibling.pid)));
}

TEST_F(JobTableTest, JobWithOnlyUnreadableRanksIsListedWithTheCause) {
  ProcessInfo& rank = get_process(start_program(start_program(kInitPid, "slurmstepd"), "solver"));
  rank.access = Access::kNotDumpable;
  EXPECT_THAT(scan_only_job("unreadable").description.absent_ranks.at(0).cause.message,
              HasSubstr("not dumpable"));
}

}  // namespace
}  // namespace tgfs::process
