#include "provider/process/evidence/channels.h"

#include <filesystem>

namespace tgfs::process {
namespace {

// Returns the rank of the nearest of `pid` and its ancestors that is one, and adds the PIDs up to it to
// `path`.
std::optional<RankIdentity> find_owning_rank(const ProcessSnapshot& processes, pid_t pid,
                                             std::set<pid_t>& path) {
  for (const auto* info = processes.tree.find_process(pid); info; info = processes.tree.find_parent(*info)) {
    path.insert(info->pid);
    for (const auto& [name, job] : processes.jobs) {
      for (const auto& [rank, rank_pid] : job.rank_pids) {
        if (rank_pid == info->pid) return RankIdentity{name, rank};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

DescriptorTable list_descriptors(pid_t pid) {
  DescriptorTable table;
  for (const int number : list_ids(fmt::format("/proc/{}/fd", pid).c_str()).value_or(std::vector<pid_t>())) {
    const Descriptor descriptor{pid, number};
    std::error_code error;
    table.emplace(std::filesystem::read_symlink(descriptor.get_path("fd"), error), descriptor);
  }
  return table;
}

DescriptorTable list_all_descriptors() {
  DescriptorTable table;
  for (const pid_t pid : list_ids("/proc").value_or(std::vector<pid_t>())) {
    if (is_owned_by_current_user(pid)) table.merge(list_descriptors(pid));
  }
  return table;
}

evidence::Peer find_relation(const ProcessSnapshot& processes, pid_t own_pid, pid_t other_pid) {
  using Kind = evidence::Peer::Kind;
  if (own_pid == other_pid) return {Kind::kSelf};
  std::set<pid_t> path;
  const auto other = find_owning_rank(processes, other_pid, path);
  if (path.contains(own_pid)) return {Kind::kChild};
  const auto own = find_owning_rank(processes, own_pid, path);
  if (!own || !other || own->job_name != other->job_name) return {Kind::kOtherProcess};
  if (own->rank == other->rank) return {Kind::kParent};
  if (other->rank == 0) return {Kind::kRank};
  return {Kind::kRelativeRank, int64_t{other->rank} - own->rank};
}

}  // namespace tgfs::process
