#include "provider/process/identity/rank_selection.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <span>

namespace tgfs::process {
namespace {

// Programs that run their argument as a child process.
constexpr auto kWrapperPrograms = std::to_array<std::string_view>(
    {"sh",     "bash",    "dash", "zsh",     "ksh",   "csh",     "tcsh",
     "fish",   "busybox", "time", "timeout", "flock", "xargs",   "strace",
     "ltrace", "perf",    "gdb",  "nsys",    "xterm", "starter", "starter-suid"});
// Programs that srun starts on behalf of another launcher.
constexpr auto kLauncherCommands =
    std::to_array<std::string_view>({"orted", "prted", "hydra_pmi_proxy", "tgfs", kDaemonCommand});

bool contains_name(std::span<const std::string_view> names, std::string_view name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

// Uses the executable, because a script's command is the script's name.
bool is_wrapper(pid_t pid) {
  std::error_code error;
  return contains_name(
      kWrapperPrograms,
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).filename().string());
}

bool has_mpi_library(pid_t pid) {
  return read_file(fmt::format("/proc/{}/maps", pid)).value_or("").find("/libmpi") != std::string::npos;
}

// Prefers a process that has loaded MPI, then one that is not a wrapper, then the outermost. Of siblings,
// such as a program and the `tee` that logs its output, prefers the one with more memory.
pid_t choose_rank_process(const ProcessTable& table, const std::vector<pid_t>& pids) {
  if (pids.size() == 1) return pids[0];
  std::set<std::tuple<bool, size_t, uint64_t, pid_t>> candidates;
  for (const pid_t pid : pids) {
    candidates.emplace(is_wrapper(pid), list_ancestors(table, pid).size(),
                       UINT64_MAX - table.at(pid).stat.virtual_bytes, pid);
  }
  for (const auto& [is_wrapper_process, depth, inverted_size, pid] : candidates) {
    if (!is_wrapper_process && has_mpi_library(pid)) return pid;
  }
  return std::get<pid_t>(*candidates.begin());
}

}  // namespace

void select_ranks(ProcessTable& table) {
  using RankKey = std::pair<std::string_view, uint32_t>;
  std::map<RankKey, std::vector<pid_t>> pids_by_rank;
  std::set<RankKey>
      launcher_ranks;  // Tasks that started the ranks of another job, such as torchrun under srun.
  for (const auto& [pid, record] : table) {
    if (!record.identity) continue;
    pids_by_rank[{record.identity->job_name, record.identity->rank}].push_back(pid);
    const auto parent = table.find(record.stat.parent_pid);
    if (parent == table.end()) continue;
    const auto& parent_identity = parent->second.identity;
    if (parent_identity && parent_identity->job_name != record.identity->job_name) {
      launcher_ranks.emplace(parent_identity->job_name, parent_identity->rank);
    }
  }
  for (const auto& [key, pids] : pids_by_rank) {
    if (launcher_ranks.contains(key)) continue;
    ProcessRecord& record = table.at(choose_rank_process(table, pids));
    record.is_rank = !contains_name(kLauncherCommands, record.stat.command);
  }
}

}  // namespace tgfs::process
