#include "provider/process/evidence/shared_mutex.h"

#include <algorithm>
#include <csignal>

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

using evidence::Peer;

std::vector<Mapping> list_mappings(const Process& process) {
  return parse_mappings(process.read_file(find_memory_directory(process) + "maps").value_or(""));
}

bool has_namespace_thread(const Process& process, pid_t namespace_id) {
  if (!process.is_in_other_pid_namespace()) return process.has_thread(namespace_id);
  return std::ranges::any_of(process.list_threads().value_or(std::vector<pid_t>()), [&](pid_t thread_id) {
    const std::string status = process.read_thread_file(thread_id, "status").value_or("");
    return find_field(status, "NSpid").value_or("").ends_with(fmt::format("\t{}", namespace_id));
  });
}

}  // namespace

std::optional<Peer> find_shared_mutex_owner(const Process& waiter, uint64_t address, pid_t owner_id,
                                            const EvidenceSources& sources) {
  const std::vector<Mapping> mappings = list_mappings(waiter);
  const auto mapping = std::ranges::upper_bound(mappings, address, {}, &Mapping::end);
  if (mapping == mappings.end()) return Peer();
  if (!mapping->is_shared) return std::nullopt;
  const auto has_same_file = [&](const Mapping& other) {
    return other.is_shared && other.device == mapping->device && other.inode == mapping->inode;
  };
  const auto processes = sources.get_processes();
  if (!processes) return Peer();
  std::vector<pid_t> owner_pids;
  for (const ProcessInfoPointer& info : (*processes)->tree.get_processes()) {
    const auto process = Process::open(info->pid);
    if (!process && process.error().code != ESRCH) return Peer();
    if (process && has_namespace_thread(**process, owner_id) &&
        std::ranges::any_of(list_mappings(**process), has_same_file))
      owner_pids.push_back(info->pid);
  }
  if (owner_pids.size() == 1) return sources.find_peer(waiter.get_pid(), owner_pids.front());
  if (!owner_pids.empty() || waiter.is_in_other_pid_namespace()) return Peer();
  const bool has_exited = kill(owner_id, 0) != 0 && errno == ESRCH;
  return Peer{has_exited ? Peer::Kind::kExitedThread : Peer::Kind::kOtherProcess};
}

}  // namespace tgfs::process
