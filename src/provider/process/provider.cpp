#include "provider/process/provider.h"

#include <csignal>
#include <set>

#include "provider/entry/basic_entries.h"
#include "provider/process/process_directory.h"

namespace tgfs {
namespace {

using process::Process;
using process::ProcessTable;
using StatePointer = std::shared_ptr<process::ProviderState>;

// A directory of directories whose lookups and listings read /proc.
class ProcfsDirectory : public Directory {
 public:
  explicit ProcfsDirectory(StatePointer state) : state_(std::move(state)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) final {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return open_child(name);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking blocking) final {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    const auto table = get_table();
    if (!table) return forward_error(table);
    std::set<std::string> names;
    for (const auto& [pid, record] : **table) {
      if (auto name = get_child_name(pid, record)) names.insert(std::move(*name));
    }
    std::vector<DirectoryEntry> entries;
    entries.reserve(names.size());
    for (const std::string& name : names) entries.push_back({name, kDirectoryAttributes});
    sort_listing(entries);
    return entries;
  }

 protected:
  virtual Result<EntryPointer> open_child(std::string_view name) = 0;
  // Returns the child that is or contains the process, if any.
  virtual std::optional<std::string> get_child_name(pid_t pid,
                                                    const process::ProcessRecord& record) const = 0;
  virtual Result<process::ProcessTablePointer> get_table() { return state_->scanner.scan_processes(); }

  const StatePointer& get_state() const { return state_; }

  Result<EntryPointer> open_process(std::string_view name, pid_t pid) const {
    auto process = Process::open(pid);
    if (!process) return process.error().code == ESRCH ? make_not_found_error(name) : forward_error(process);
    return process::make_process_directory(state_, std::move(*process));
  }

 private:
  StatePointer state_;
};

// `proc/`
class ProcessListDirectory : public ProcfsDirectory {
 public:
  using ProcfsDirectory::ProcfsDirectory;

 private:
  Result<EntryPointer> open_child(std::string_view name) override {
    const auto pid = static_cast<pid_t>(parse_numeric_name(name).value_or(0));
    // /proc also resolves the ID of any thread, but tgkill finds only a main thread under its own ID.
    if (!process::is_owned_by_current_user(pid) || (tgkill(pid, pid, 0) != 0 && errno == ESRCH)) {
      return make_not_found_error(name);
    }
    return open_process(name, pid);
  }

  std::optional<std::string> get_child_name(pid_t pid,
                                            const process::ProcessRecord& /*record*/) const override {
    return std::to_string(pid);
  }
};

// `jobs/JOB/`, with the ranks that the job had when it was looked up.
class JobDirectory : public ProcfsDirectory {
 public:
  JobDirectory(StatePointer state, ProcessTable ranks)
      : ProcfsDirectory(std::move(state)), ranks_(std::make_shared<const ProcessTable>(std::move(ranks))) {}

  Result<std::optional<JobRanks>> describe_job(Blocking /*blocking*/) override {
    return JobRanks{ranks_->begin()->second.identity->job_size.value_or(0)};
  }

 private:
  Result<EntryPointer> open_child(std::string_view name) override {
    const auto rank = parse_numeric_name(name);
    for (const auto& [pid, record] : *ranks_) {
      if (record.identity->rank != rank) continue;
      auto entry = open_process(name, pid);
      const bool is_pid_reused =
          entry && (*entry)->get_ordering_key() != process::make_process_key(pid, record.stat);
      if (!is_pid_reused) return entry;
    }
    return make_not_found_error(name);
  }

  std::optional<std::string> get_child_name(pid_t /*pid*/,
                                            const process::ProcessRecord& record) const override {
    return std::to_string(record.identity->rank);
  }

  Result<process::ProcessTablePointer> get_table() override { return ranks_; }

  process::ProcessTablePointer ranks_;  // Not empty.
};

// `jobs/`
class JobListDirectory : public ProcfsDirectory {
 public:
  using ProcfsDirectory::ProcfsDirectory;

 private:
  Result<EntryPointer> open_child(std::string_view name) override {
    const auto table = get_table();
    if (!table) return forward_error(table);
    ProcessTable ranks;
    for (const auto& [pid, record] : **table) {
      if (get_child_name(pid, record) == name) ranks.emplace(pid, record);
    }
    if (ranks.empty()) return make_not_found_error(name);
    return std::make_shared<JobDirectory>(get_state(), std::move(ranks));
  }

  std::optional<std::string> get_child_name(pid_t /*pid*/,
                                            const process::ProcessRecord& record) const override {
    return record.is_rank ? std::optional(record.identity->job_name) : std::nullopt;
  }
};

class ProcfsProvider : public RealProcessProvider {
 public:
  explicit ProcfsProvider(std::string node_name) { state_->node_name = std::move(node_name); }

  EntryPointer get_root() override {
    return make_fixed_directory({{"jobs", std::make_shared<JobListDirectory>(state_)},
                                 {"proc", std::make_shared<ProcessListDirectory>(state_)}});
  }

  void resume_stopped_processes() override { state_->controller.resume_stopped_processes(); }
  void leave_processes_stopped() override { state_->controller.leave_processes_stopped(); }
  void attach_stop_record(std::string_view server_id) override {
    state_->controller.attach_stop_record(process::StopRecord(server_id));
  }

 private:
  StatePointer state_ = std::make_shared<process::ProviderState>();
};

}  // namespace

std::unique_ptr<RealProcessProvider> create_real_process_provider(std::string node_name) {
  return std::make_unique<ProcfsProvider>(std::move(node_name));
}

}  // namespace tgfs
