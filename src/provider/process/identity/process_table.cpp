#include "provider/process/identity/process_table.h"

#include <algorithm>

#include "provider/process/identity/rank_selection.h"

namespace tgfs::process {
namespace {

constexpr Duration kMaxScanAge = std::chrono::seconds(1);

// Returns the record in `table` of the same process, unless the process has called exec since.
const ProcessRecord* find_unchanged_record(const ProcessTablePointer& table, pid_t pid,
                                           const ProcessStat& stat) {
  if (!table || !table->contains(pid)) return nullptr;
  const ProcessRecord& record = table->at(pid);
  const bool is_unchanged = record.stat.start_ticks == stat.start_ticks &&
                            record.stat.environment_address == stat.environment_address;
  return is_unchanged ? &record : nullptr;
}

std::string read_proxy_command_line(const ProcessTable& table, pid_t pid) {
  for (const pid_t ancestor : list_ancestors(table, pid)) {
    if (table.at(ancestor).stat.command == "hydra_pmi_proxy") {
      return read_file(fmt::format("/proc/{}/cmdline", ancestor)).value_or("");
    }
  }
  return {};
}

// A process may exit during the scan. Any other error, such as EMFILE, must not hide a rank.
bool is_expected_scan_error(const Error& error) {
  return error.code == ENOENT || error.code == ESRCH || error.code == EACCES || error.code == EPERM;
}

Result<ProcessTable> read_process_stats() {
  const auto pids = list_ids("/proc");
  if (!pids) return forward_error(pids);
  ProcessTable table;
  for (const pid_t pid : *pids) {
    if (!is_owned_by_current_user(pid)) continue;
    auto stat = read_file(fmt::format("/proc/{}/stat", pid)).and_then(parse_process_stat);
    if (!stat && !is_expected_scan_error(stat.error())) return forward_error(stat);
    if (stat && !stat->is_kernel_thread) table[pid].stat = std::move(*stat);
  }
  return table;
}

}  // namespace

std::vector<pid_t> list_ancestors(const ProcessTable& table, pid_t pid) {
  std::vector<pid_t> ancestors;
  // PID reuse during a scan could form a cycle.
  while (ancestors.size() < table.size() && table.contains(pid = table.at(pid).stat.parent_pid)) {
    ancestors.push_back(pid);
  }
  return ancestors;
}

ProcessTablePointer ProcessScanner::get_last_table() {
  const std::lock_guard lock(mutex_);
  return last_table_;
}

bool ProcessScanner::claim_refresh() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  if (now - last_scan_time_ < kMaxScanAge) return false;
  last_scan_time_ = now;
  return true;
}

Result<ProcessTablePointer> ProcessScanner::scan_processes() {
  auto table = read_process_stats();
  if (!table) return forward_error(table);
  const ProcessTablePointer last_table = get_last_table();
  for (auto& [pid, record] : *table) {
    if (const ProcessRecord* previous = find_unchanged_record(last_table, pid, record.stat)) {
      record.identity = previous->identity;
      continue;
    }
    const auto environment = read_file(fmt::format("/proc/{}/environ", pid));
    if (!environment && !is_expected_scan_error(environment.error())) return forward_error(environment);
    record.identity = parse_rank_identity(environment.value_or(""),
                                          [&, pid = pid] { return read_proxy_command_line(*table, pid); });
  }
  select_ranks(*table);

  const std::lock_guard lock(mutex_);
  last_table_ = std::make_shared<const ProcessTable>(std::move(*table));
  last_scan_time_ = Clock::now();
  return last_table_;
}

std::optional<RankIdentity> ProcessScanner::find_rank(pid_t pid, const ProcessStat& stat) {
  ProcessTablePointer table = get_last_table();
  if (find_unchanged_record(table, pid, stat) == nullptr || claim_refresh())
    table = scan_processes().value_or(table);
  const ProcessRecord* record = find_unchanged_record(table, pid, stat);
  return record != nullptr && record->is_rank ? record->identity : std::nullopt;
}

Result<std::vector<ProcessPointer>> ProcessScanner::list_descendants(const Process& process) {
  const auto table = scan_processes();
  if (!table) return forward_error(table);
  std::vector<ProcessPointer> descendants;
  for (const auto& [pid, record] : **table) {
    if (std::ranges::count(list_ancestors(**table, pid), process.get_pid()) == 0) continue;
    const auto descendant = Process::open(pid);
    if (!descendant && descendant.error().code != ESRCH) return forward_error(descendant);
    if (descendant) descendants.push_back(*descendant);
  }
  std::ranges::sort(descendants, {}, &Process::get_key);
  return descendants;
}

}  // namespace tgfs::process
