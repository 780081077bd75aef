#include "provider/process/evidence/descriptor_waits.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/common/text.h"

namespace tgfs::process {
namespace {

using evidence::Peer;
using evidence::Wait;
using evidence::WaitKind;

constexpr size_t kMaxDescriptorCount = 256;
constexpr size_t kMaxHolderCount = 64;

// An event loop always waits for its own wake-up pipe, and a server for its next connection.
int get_relevance(const Wait& wait) {
  if (wait.peer.is_rank() || wait.peer.kind == Peer::Kind::kOtherHost) return 5;
  if (wait.peer.kind == Peer::Kind::kChild || wait.peer.kind == Peer::Kind::kParent) return 3;
  if (wait.kind == WaitKind::kConnection) return 2;
  if (wait.kind == WaitKind::kEvent) return 0;
  return wait.peer.kind == Peer::Kind::kSelf && wait.object.empty() ? 1 : 4;
}

// Children inherit both ends of a pipe, and so do the processes that a launcher starts.
int get_closeness(const Peer& peer) {
  if (peer.kind == Peer::Kind::kChild) return 5;
  if (peer.kind == Peer::Kind::kParent) return 4;
  if (peer.is_rank()) return 3;
  return peer.kind == Peer::Kind::kSelf ? 2 : peer.kind == Peer::Kind::kOtherProcess ? 1 : 0;
}

// Returns the description of the lock for which `waiter_pid` waits. In /proc/locks, the lines of the waiters
// follow that of the lock, and have `->` after the number.
std::string find_awaited_lock(pid_t waiter_pid) {
  const std::string text = read_file("/proc/locks").value_or("");
  std::string_view lock;
  for (const std::string_view line : split_fields(text, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ', absl::SkipEmpty());
    if (words.size() < 6) continue;
    if (words[1] != "->") lock = line.substr(line.find(' '));
    if (words[1] == "->" && parse_unsigned<pid_t>(words[5]) == waiter_pid) return std::string(lock);
  }
  return "";
}

}  // namespace

Wait DescriptorInspector::describe_descriptors(std::span<const int> descriptors) {
  std::vector<Wait> waits;
  for (const int descriptor : descriptors.first(std::min(descriptors.size(), kMaxDescriptorCount))) {
    const std::vector<int> targets = list_epoll_targets(descriptor);
    if (targets.empty()) waits.push_back(describe_descriptor(descriptor));
    for (const int target : targets) waits.push_back(describe_descriptor(target));
  }
  if (waits.empty()) return {.kind = WaitKind::kSleep};
  return std::ranges::max(waits, {}, get_relevance);
}

Wait DescriptorInspector::describe_file_lock(int descriptor) const {
  const auto file = read_open_file(get_link_path(descriptor));
  Wait wait{.kind = WaitKind::kFileLock, .object = file ? escape_control_characters(file->target) : ""};
  const std::string lock = find_awaited_lock(process_.get_pid());
  if (!file || lock.empty()) return wait;
  // /proc/locks names the process that took the lock. The holders are those that have its descriptor now.
  const auto table = channels_.get_recent_table();
  for (auto [entry, end] = table->holders.equal_range(file->target); entry != end; ++entry) {
    const auto& holder = entry->second;
    const auto text = read_file(fmt::format("/proc/{}/fdinfo/{}", holder.pid, holder.descriptor));
    if (text && text->find(lock) != std::string::npos)
      wait.peer = std::ranges::max(wait.peer, resolve_peer_(holder.pid), {}, get_closeness);
  }
  return wait;
}

Wait DescriptorInspector::describe_descriptor(int descriptor) {
  const std::string link_path = get_link_path(descriptor);
  const auto file = read_open_file(link_path);
  if (!file || file->target.starts_with("anon_inode:")) return {.kind = WaitKind::kEvent};
  if (const auto inode = file->get_socket_inode()) return describe_socket(*inode);

  Wait wait{.kind = WaitKind::kFile};
  if (!file->target.starts_with("pipe:")) wait.object = escape_control_characters(file->target);
  if (file->target.starts_with("/dev/pts/") || file->target.starts_with("/dev/tty")) {
    return {.kind = WaitKind::kTerminal};
  }
  // The cached type suffices, so this does not wait for a file server.
  struct statx status {};
  if (statx(AT_FDCWD, link_path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status) != 0)
    return wait;
  byte_count_ += status.stx_size;
  if (S_ISFIFO(status.stx_mode)) {
    wait.kind = WaitKind::kPipe;
    // A holder of a FIFO that can both read and write is no evidence of a writer.
    const mode_t other_access = file->access == S_IWUSR ? S_IRUSR : S_IWUSR;
    wait.peer = find_holder(file->target, other_access);
    if (descriptor <= STDERR_FILENO && wait.object.empty())
      wait.object = std::array{"stdin", "stdout", "stderr"}[descriptor];
  }
  return wait;
}

Wait DescriptorInspector::describe_socket(uint64_t inode) {
  const auto table = channels_.get_recent_table();
  const auto socket = table->sockets.find(inode);
  if (socket == table->sockets.end()) return {.kind = WaitKind::kSocket};
  const SocketInfo& info = socket->second;
  if (info.is_listening) return {.kind = WaitKind::kConnection, .object = info.peer_address};
  byte_count_ += info.byte_count;
  const Peer peer = info.is_peer_remote
                        ? Peer{Peer::Kind::kOtherHost}
                        : find_holder(fmt::format("socket:[{}]", info.peer_inode), S_IRUSR | S_IWUSR);
  // The address of another rank would give each rank another text.
  const bool is_numbered = info.peer_address.find(':') != std::string::npos;
  const bool shows_address = !peer.is_rank() && (is_numbered || !info.is_peer_remote);
  return {.kind = WaitKind::kSocket, .object = shows_address ? info.peer_address : "", .peer = peer};
}

Peer DescriptorInspector::find_holder(const std::string& target, mode_t access) const {
  const auto table = channels_.get_recent_table();
  Peer closest;
  auto [entry, end] = table->holders.equal_range(target);
  for (size_t count = 0; entry != end && count < kMaxHolderCount; ++entry) {
    if (entry->second.access != access) continue;
    ++count;
    closest = std::ranges::max(closest, resolve_peer_(entry->second.pid), {}, get_closeness);
  }
  return closest;
}

std::vector<int> DescriptorInspector::list_epoll_targets(int descriptor) const {
  const std::string text = process_.read_file(fmt::format("fdinfo/{}", descriptor)).value_or("");
  std::vector<int> targets;
  for (std::string_view line : split_fields(text, '\n')) {
    if (targets.size() < kMaxDescriptorCount && consume_prefix(line, "tfd:"))
      targets.push_back(static_cast<int>(parse_leading_number(trim_text(line))));
  }
  return targets;
}

std::string DescriptorInspector::get_link_path(int descriptor) const {
  return process_.get_pinned_path(fmt::format("fd/{}", descriptor));
}

}  // namespace tgfs::process
