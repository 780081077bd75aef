// In random process trees, each rank is the right process, or is absent with a cause.
#include <random>

#include "tree_builder.h"

namespace tgfs::process {
namespace {

constexpr uint32_t kSeedCount = 4000;

struct LauncherModel {
  const char* command_line;  // Null for a job made by hand.
  const char* variables;     // The arguments are the job's number, the rank, the size and the attempt.
  const char* job_name;
};

constexpr auto kLauncherModels = std::to_array<LauncherModel>({
    {"slurmstepd",
     "SLURM_JOB_ID={0} SLURM_STEP_ID=1 SLURM_PROCID={1} SLURM_NTASKS={2} SLURM_STEP_LAUNCHER_PORT=1",
     "{0}.1"},
    {"prted",
     "PMIX_NAMESPACE=ns{0} PMIX_RANK={1} OMPI_COMM_WORLD_RANK={1} OMPI_COMM_WORLD_SIZE={2} "
     "PMIX_SERVER_URI4=u",
     "ns{0}"},
    {"hydra_pmi_proxy --control-port h:{0}", "PMI_RANK={1} PMI_SIZE={2} HYDI_CONTROL_FD=7", "mpich-h-{0}"},
    {"hydra_pmi_proxy", "I_MPI_HYDRA_UUID={0} PMI_RANK={1} PMI_SIZE={2} HYDRA_BSTRAP_PROXY_ID=0", "impi-{0}"},
    {"flux-shell", "FLUX_JOB_ID=f{0} FLUX_TASK_RANK={1} FLUX_JOB_SIZE={2} PMI_RANK={1} FLUX_JOB_TMPDIR=d",
     "flux-f{0}"},
    {"palsd", "PALS_APID={0} PALS_RANKID={1} PMI_RANK={1} PMI_SIZE={2} PALS_SPOOL_DIR=d", "pals-{0}"},
    {"torchrun",
     "MASTER_ADDR=a MASTER_PORT={0} RANK={1} WORLD_SIZE={2} TORCHELASTIC_RESTART_COUNT={3} "
     "TORCHELASTIC_ERROR_FILE=e",
     "torch-a-{0}"},
    {nullptr, "PMI_JOBID=job{0} PMI_RANK={1} PMI_SIZE={2}", "job{0}"},
    {nullptr, "MASTER_ADDR=b MASTER_PORT={0} RANK={1} WORLD_SIZE={2}", "torch-b-{0}"},
});

class RandomJob {
 public:
  RandomJob(TreeBuilder& builder, std::mt19937& random, int number)
      : builder_(builder), random_(random), number_(number) {
    parent_pid_ = builder_.start_program(builder_.get_shell_pid(), "bash job.sh");
    if (model_.command_line != nullptr) {
      if (&model_ != kLauncherModels.data() && draw_number(3) == 0) {
        parent_pid_ = builder_.start_program(
            builder_.start_program(TreeBuilder::kInitPid, "slurmstepd"), "bash step.sh",
            fmt::format("SLURM_JOB_ID={} SLURM_STEP_ID=0 SLURM_PROCID=0", number_));
        builder_.get_process(parent_pid_).can_await_child = true;
      }
      parent_pid_ = builder_.start_program(parent_pid_, format_text(model_.command_line));
      if (is_torchrun() && draw_number(2) == 0) builder_.make_subreaper(parent_pid_);
    }
    for (size_t count = draw_number(4); count > 0; --count) wrappers_.push_back(draw_number(3));
    start_ranks();
  }

  void apply_random_event() {
    const auto rank = static_cast<uint32_t>(draw_number(size_));
    switch (draw_number(4)) {
      case 0:
        // Without a launcher, only a surviving rank shows what the job's ranks look like.
        if (live_ranks_.contains(rank) && (model_.command_line != nullptr || live_ranks_.size() > 1))
          end_rank(rank);
        break;
      case 1:
        while (!live_ranks_.empty()) end_rank(live_ranks_.begin()->first, /*keeps_shell=*/false);
        for (const pid_t pid : std::exchange(idle_shell_pids_, {})) builder_.end_process(pid);
        ++attempt_;
        start_ranks();
        break;
      case 2:
        if (live_ranks_.contains(rank)) start_worker(live_ranks_[rank].back());
        break;
      default:
        builder_.advance_time(draw_number(1000));
    }
  }

  void check_ranks(const JobTable& jobs) const {
    std::map<uint32_t, pid_t> expected;
    for (const auto& [rank, chain] : live_ranks_) expected[rank] = chain.back();
    const auto job = jobs.find(format_text(model_.job_name));
    if (job == jobs.end()) {
      ASSERT_TRUE(expected.empty()) << format_text(model_.job_name) << " is missing";
      return;
    }
    // With no rank left, nothing distinguishes an idle shell from a job of shell scripts.
    if (expected.empty() && !idle_shell_pids_.empty()) return;
    // Only a library distinguishes `supervise` from a rank that runs `solver` as a subcommand.
    if (library_ == CommunicationLibrary::kNone && std::ranges::count(wrappers_, 1) != 0) {
      for (const AbsentRank& absent : job->second.description.absent_ranks) {
        if (absent.cause.code != ENOTUNIQ || !absent.rank) continue;
        ASSERT_THAT(absent.cause.message,
                    testing::HasSubstr(fmt::format("PID {} ", expected.at(*absent.rank))));
        expected.erase(*absent.rank);
      }
      ASSERT_THAT(expected, testing::IsEmpty()) << "each live rank is ambiguous";
    }
    ASSERT_EQ(job->second.rank_pids, expected) << job->first;
    for (const uint32_t rank : ranks_with_orphans_) {
      if (expected.contains(rank) || model_.job_name == std::string_view("mpich-h-{0}")) continue;
      ASSERT_EQ(std::ranges::count(job->second.description.absent_ranks, rank, &AbsentRank::rank), 1) << rank;
    }
  }

 private:
  bool is_torchrun() const { return std::string_view(model_.job_name).starts_with("torch-a"); }
  size_t draw_number(size_t limit) { return random_() % limit; }

  std::string format_text(const char* pattern, uint32_t rank = 0) const {
    return fmt::format(fmt::runtime(pattern), number_, rank, size_, attempt_);
  }

  void start_ranks() {
    for (uint32_t rank = 0; rank < size_; ++rank) {
      std::vector<pid_t>& chain = live_ranks_[rank];
      const auto start_next = [&](std::string_view command_line) {
        chain.push_back(builder_.start_program(chain.empty() ? parent_pid_ : chain.back(), command_line,
                                               chain.empty() ? format_text(model_.variables, rank) : ""));
        if (chain.size() == 1 && is_torchrun()) builder_.start_session(chain[0]);
        return chain.back();
      };
      for (const size_t wrapper : wrappers_) {
        // A shell, a program that waits, and one that polls.
        const pid_t pid =
            start_next(std::array{"bash run.sh", "supervise", "sandbox --bind / solver -n 4"}[wrapper]);
        builder_.get_process(pid).can_await_child = wrapper != 2;
        if (wrapper != 0 || draw_number(2) == 0) continue;
        const pid_t subshell = builder_.fork_process(pid);
        builder_.start_program(subshell, "monitor");
        builder_.end_process(subshell);
        ranks_with_orphans_.insert(rank);
        logger_pids_[rank].push_back(builder_.start_program(pid, "tee log"));
      }
      builder_.get_process(start_next("solver -n 4")).library = library_;
      for (size_t count = draw_number(3); count > 0; --count) start_worker(chain.back());
    }
  }

  void start_worker(pid_t rank_pid) {
    const pid_t worker =
        draw_number(2) == 0 ? builder_.fork_process(rank_pid) : builder_.start_program(rank_pid, "loader");
    // A worker may load a framework, but not MPI.
    if (library_ != CommunicationLibrary::kMpi) builder_.get_process(worker).library = library_;
    ranks_with_orphans_.insert(builder_.get_process(rank_pid).initial_claims.front().rank);
  }

  void end_rank(uint32_t rank, bool keeps_shell = true) {
    std::vector<pid_t> chain = std::move(live_ranks_.extract(rank).mapped());
    if (keeps_shell && !wrappers_.empty() && wrappers_[0] == 0 && draw_number(2) == 0) {
      idle_shell_pids_.push_back(chain.front());
      chain.erase(chain.begin());
    }
    for (const pid_t pid : std::exchange(logger_pids_[rank], {})) builder_.end_process(pid);
    for (const pid_t pid : chain) builder_.end_process(pid);
  }

  TreeBuilder& builder_;
  std::mt19937& random_;
  int number_;
  const LauncherModel& model_ = kLauncherModels[draw_number(kLauncherModels.size())];
  uint32_t size_ = 1 + draw_number(4);
  CommunicationLibrary library_ = static_cast<CommunicationLibrary>(draw_number(3));
  uint32_t attempt_ = 0;
  pid_t parent_pid_ = 0;
  std::vector<size_t> wrappers_;
  std::map<uint32_t, std::vector<pid_t>> live_ranks_;  // The wrappers, then the rank.
  std::map<uint32_t, std::vector<pid_t>> logger_pids_;
  std::vector<pid_t> idle_shell_pids_;
  std::set<uint32_t> ranks_with_orphans_;
};

TEST(RandomTreesTest, EachRankIsTheRightProcessOrAbsentWithACause) {
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    TreeBuilder builder;
    std::array jobs{RandomJob(builder, random, 11), RandomJob(builder, random, 22)};
    for (int step = 0; step < 8; ++step) {
      jobs[random() % jobs.size()].apply_random_event();
      if (random() % 3 == 0) builder.forget_scans();
      if (random() % 3 == 0) continue;
      const JobTable& table = builder.scan_jobs();
      for (const RandomJob& job : jobs) job.check_ranks(table);
      ASSERT_FALSE(HasFailure()) << builder.describe_processes();
      for (const auto& [name, job] : table) ASSERT_FALSE(name.ends_with(".0") && job.is_listed) << name;
    }
  }
}

}  // namespace
}  // namespace tgfs::process
