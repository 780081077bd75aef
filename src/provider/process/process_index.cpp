#include "provider/process/process_index.h"

#include "base/common/codec.h"
#include "provider/entry/basic_entries.h"

namespace tgfs::process {
namespace {

template <typename Number, typename Value>
Listing list_numbers(const std::map<Number, Value>& numbers) {
  Listing entries;
  entries.reserve(numbers.size());
  for (const auto& [number, value] : numbers)
    entries.push_back({std::to_string(number), kDirectoryAttributes});
  return entries;
}

Result<EntryPointer> make_child(const StatePointer& state, std::string_view name,
                                Result<ProcessPointer> process, SnapshotPointer snapshot) {
  if (!process) return process.error().code == ESRCH ? make_not_found_error(name) : forward_error(process);
  return make_process_directory(state, std::move(*process), std::move(snapshot));
}

// `proc/`
class ProcessListDirectory : public Directory {
 public:
  explicit ProcessListDirectory(StatePointer state) : state_(std::move(state)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const auto pid = static_cast<pid_t>(parse_numeric_name(name).value_or(0));
    if (!is_owned_by_current_user(pid)) return make_not_found_error(name);
    return make_child(state_, name, state_->scanner.open_process(pid), nullptr);
  }

  Result<Listing> list_children(Blocking blocking) override {
    return state_->scanner.scan_processes(blocking).map(
        [](const SnapshotPointer& snapshot) { return list_numbers(snapshot->inodes); });
  }

 private:
  StatePointer state_;
};

// `jobs/JOB/`, with the ranks that the job had when it was looked up.
class JobDirectory : public Directory {
 public:
  JobDirectory(StatePointer state, SnapshotPointer snapshot, const Job& job)
      : state_(std::move(state)), snapshot_(std::move(snapshot)), job_(job) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    const auto rank = parse_numeric_name(name);
    const auto found = rank ? job_.rank_pids.find(*rank) : job_.rank_pids.end();
    if (found != job_.rank_pids.end()) {
      if (const ProcessPointer& process = snapshot_->ranks.at(found->second))
        return make_process_directory(state_, process, snapshot_);
      if (blocking == Blocking::kForbidden) return make_would_block_error();
      return make_child(state_, name, snapshot_->open_process(found->second), snapshot_);
    }
    // An ambiguous rank may well exist, so it is not "not found".
    for (const AbsentRank& absent : job_.description.absent_ranks) {
      if (absent.rank == rank && absent.cause.code == ENOTUNIQ) return tl::unexpected(absent.cause);
    }
    return make_not_found_error(name);
  }

  Result<Listing> list_children(Blocking /*blocking*/) override { return list_numbers(job_.rank_pids); }
  Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) override {
    JobRanks description = job_.description;
    if (!description.absent_ranks.empty()) return description;
    std::string ranks = description.name + encode_value(description.size);
    for (const auto& [rank, pid] : job_.rank_pids) {
      const ProcessPointer& process = snapshot_->ranks.at(pid);
      if (!process) return description;
      ByteWriter(ranks).write(rank, process->get_key());
    }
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

}  // namespace

EntryPointer make_process_list_directory(std::shared_ptr<ProviderState> state) {
  return std::make_shared<ProcessListDirectory>(std::move(state));
}

EntryPointer make_job_list_directory(std::shared_ptr<ProviderState> state) {
  return std::make_shared<JobListDirectory>(std::move(state));
}

}  // namespace tgfs::process
