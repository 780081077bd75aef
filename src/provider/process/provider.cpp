#include "provider/process/provider.h"

#include <future>
#include <thread>

#include "base/common/codec.h"
#include "base/common/thread_pool.h"
#include "provider/entry/basic_entries.h"
#include "provider/process/capture/stack_read.h"
#include "provider/process/process_directory.h"

namespace tgfs::process {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(500);
// A read that overlaps the preparation competes with it for the CPUs.
constexpr Duration kMaxPreparationDelay = std::chrono::milliseconds(25);

// `proc/`
class ProcessListDirectory : public Directory {
 public:
  explicit ProcessListDirectory(StatePointer state) : state_(std::move(state)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const auto pid = static_cast<pid_t>(parse_numeric_name(name).value_or(0));
    if (!is_presented_process(pid)) return make_not_found_error(name);
    const auto process = state_->scanner.open_process(pid);
    if (!process) return process.error().code == ESRCH ? make_not_found_error(name) : forward_error(process);
    return make_process_directory(state_, *process, nullptr);
  }

  Result<Listing> list_children(Blocking blocking) override {
    const auto snapshot = state_->scanner.scan_processes(blocking);
    if (!snapshot) return forward_error(snapshot);
    Listing entries;
    for (const ProcessInfoPointer& info : (*snapshot)->tree.get_processes()) {
      if (info->access != Access::kOtherUser)
        entries.push_back({std::to_string(info->pid), kDirectoryAttributes});
    }
    sort_listing(entries);
    return entries;
  }

 private:
  StatePointer state_;
};

// `jobs/JOB/`, with the ranks that the job had when it was looked up.
class JobDirectory : public Directory {
 public:
  JobDirectory(StatePointer state, SnapshotPointer snapshot, const Job& job)
      : state_(std::move(state)), snapshot_(std::move(snapshot)), job_(job) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    const auto rank = parse_numeric_name(name);
    const auto found = rank ? job_.rank_pids.find(*rank) : job_.rank_pids.end();
    if (found != job_.rank_pids.end())
      return make_process_directory(
          state_, snapshot_->ranks.at(found->second), snapshot_,
          std::make_shared<QualifiedRank>(QualifiedRank{job_.description.name, found->first}));
    // An ambiguous rank may well exist, so it is not "not found".
    for (const AbsentRank& absent : job_.description.absent_ranks) {
      if (absent.rank == rank && absent.cause.code == ENOTUNIQ) return tl::unexpected(absent.cause);
    }
    return make_not_found_error(name);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override {
    Listing entries;
    entries.reserve(job_.rank_pids.size());
    for (const auto& [rank, pid] : job_.rank_pids)
      entries.push_back({std::to_string(rank), kDirectoryAttributes});
    return entries;
  }

  Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) override {
    JobRanks description = job_.description;
    if (!description.absent_ranks.empty()) return description;
    std::string ranks = description.name + encode_value(description.size);
    for (const auto& [rank, pid] : job_.rank_pids)
      ByteWriter(ranks).write(rank, snapshot_->ranks.at(pid)->get_key());
    description.version = compute_digest(ranks).low;
    return description;
  }

 private:
  StatePointer state_;
  SnapshotPointer snapshot_;
  const Job& job_;  // In `snapshot_`.
};

// `jobs/`
class JobListDirectory : public Directory {
 public:
  explicit JobListDirectory(StatePointer state) : state_(std::move(state)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    const auto snapshot = state_->scanner.scan_processes(blocking);
    if (!snapshot) return forward_error(snapshot);
    return find_job((*snapshot)->jobs, name).map([&](const Job* job) -> EntryPointer {
      return std::make_shared<JobDirectory>(state_, *snapshot, *job);
    });
  }

  Result<Listing> list_children(Blocking blocking) override {
    const auto snapshot = state_->scanner.scan_processes(blocking);
    if (!snapshot) return forward_error(snapshot);
    Listing entries;
    for (const auto& [name, job] : (*snapshot)->jobs) {
      if (job.is_listed) entries.push_back({name, kDirectoryAttributes});
    }
    sort_listing(entries);
    return entries;
  }

 private:
  StatePointer state_;
};

// The last job destroys `end`, which makes its future ready.
void prepare_ranks(const StatePointer& state, const std::shared_ptr<std::promise<void>>& end) {
  const auto snapshot = state->scanner.scan_processes();
  if (!snapshot) return;
  for (const auto& [pid, rank] : (*snapshot)->ranks)
    get_background_threads().submit_job([state, rank = rank, end] { prepare_target(*rank, state->modules); });
}

// Even if no request follows, closes the descriptors of a job that has ended, and finds new ranks: without a
// job size, nothing else would show the highest ones after their exit. Ends with the provider.
void scan_periodically(const std::weak_ptr<ProviderState>& weak_state) {
  for (;;) {
    std::this_thread::sleep_for(kScanInterval);
    const auto state = weak_state.lock();
    if (!state) return;
    state->modules.release_unused_descriptors(Clock::now());
    std::ignore = state->scanner.scan_processes();
  }
}

class ProcfsProvider : public RealProcessProvider {
 public:
  ProcfsProvider(std::string node_name, std::string slurm_job)
      : state_(std::make_shared<ProviderState>(std::move(node_name), std::move(slurm_job))) {}

  EntryPointer get_root() override {
    return make_fixed_directory({{"jobs", std::make_shared<JobListDirectory>(state_)},
                                 {"proc", std::make_shared<ProcessListDirectory>(state_)}});
  }

  // Later scans read only the processes that have changed.
  void prepare_first_request() override {
    get_background_threads().submit_job(prepare_user_mode_timers);
    auto end = std::make_shared<std::promise<void>>();
    const std::future<void> preparation = end->get_future();
    get_background_threads().submit_job(
        [state = state_, end = std::move(end)] { prepare_ranks(state, end); });
    get_background_threads().submit_job([state = std::weak_ptr(state_)] { scan_periodically(state); });
    preparation.wait_for(kMaxPreparationDelay);
  }

  Result<std::vector<std::string>> end_stops(StopPolicy policy) override {
    state_->breakpoints.end_breakpoints();
    std::vector<std::string> paths;
    const auto end_once = [&] {
      return state_->controller.end_stops(policy).map(
          [&](auto unresolved_paths) { paths = unresolved_paths; });
    };
    return state_->command_retrier.run_command(state_->modules, /*awaits_reads=*/true, end_once).map([&] {
      return paths;
    });
  }
  void set_stop_identity(const StopHolder& identity) override { state_->controller.set_identity(identity); }

 private:
  std::shared_ptr<ProviderState> state_;
};

}  // namespace
}  // namespace tgfs::process

std::unique_ptr<tgfs::RealProcessProvider> tgfs::create_real_process_provider(std::string node_name,
                                                                              std::string slurm_job) {
  return std::make_unique<process::ProcfsProvider>(std::move(node_name), std::move(slurm_job));
}
