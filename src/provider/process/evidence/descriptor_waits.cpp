#include "provider/process/evidence/descriptor_waits.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/common/text.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

using evidence::Peer;
using evidence::Wait;
using evidence::WaitKind;

constexpr size_t kMaxPeerLookupCount = 256;
constexpr size_t kMaxHolderCount = 64;
constexpr size_t kMaxDescriptorCount = 16384;

bool is_wakeup_channel(const Wait& wait) {
  return wait.peer.kind == Peer::Kind::kSelf && wait.object.empty();
}

// An event loop always waits for its own wake-up pipe, and a server for its next connection.
int get_relevance(const Wait& wait) {
  if (wait.peer.is_rank() || wait.peer.kind == Peer::Kind::kOtherHost) return 5;
  if (wait.peer.kind == Peer::Kind::kChild || wait.peer.kind == Peer::Kind::kParent) return 3;
  if (wait.kind == WaitKind::kConnection) return 2;
  if (wait.kind == WaitKind::kEvent) return 0;
  return is_wakeup_channel(wait) ? 1 : 4;
}

std::string read_descriptor_link(const Process& process, pid_t thread_id, int number) {
  return process.read_link(fmt::format("task/{}/fd/{}", thread_id, number));
}

// Returns the descriptions of the locks for which `waiter_pid` waits, which is -1 for F_OFD_SETLKW. In
// /proc/locks, the lines of the waiters follow that of the lock, and have `->` after the number.
std::set<std::string> list_awaited_locks(pid_t waiter_pid) {
  std::set<std::string> locks;
  const std::string text = read_file("/proc/locks").value_or("");
  std::string_view lock;
  for (const std::string_view line : split_fields(text, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ', absl::SkipEmpty());
    if (words.size() < 6) continue;
    if (words[1] != "->") lock = line.substr(line.find(' '));
    if (words[1] == "->" && words[5] == std::to_string(waiter_pid)) locks.emplace(lock);
  }
  return locks;
}

// Returns S_IRUSR, S_IWUSR or both.
mode_t read_access(const Descriptor& descriptor) {
  struct stat status {};
  lstat(descriptor.get_path("fd").c_str(), &status);
  return status.st_mode & (S_IRUSR | S_IWUSR);
}

// Returns the closest relation among the selected holders of `target`. Children inherit both ends of a pipe,
// and so do the processes that a launcher starts.
Peer find_holder(pid_t own_pid, const std::string& target, const EvidenceSources& sources,
                 absl::FunctionRef<bool(const Descriptor&)> is_selected) {
  if (!sources.finds_holders) return {};
  const auto table = sources.channels.descriptors.get_result(sources.min_scan_time, list_all_descriptors);
  Peer closest;
  auto [entry, end] = table->equal_range(target);
  for (size_t count = 0; entry != end && count < kMaxHolderCount; ++entry) {
    if (!is_selected(entry->second)) continue;
    ++count;
    closest = std::ranges::max(closest, sources.find_peer(own_pid, entry->second.pid), {}, &Peer::kind);
  }
  return closest;
}

MeasuredWait describe_socket(pid_t pid, const SocketInfo& info, const EvidenceSources& sources) {
  if (info.is_listening) return {{.kind = WaitKind::kConnection, .object = info.peer_address}};
  const Peer peer = info.is_peer_remote ? Peer{Peer::Kind::kOtherHost}
                                        : find_holder(pid, format_socket_link(info.peer_inode), sources,
                                                      [](auto&) { return true; });
  // The address of another rank would give each rank another text.
  const bool is_numbered = info.peer_address.find(':') != std::string::npos;
  const bool shows_address = !peer.is_rank() && (is_numbered || !info.is_peer_remote);
  MeasuredWait wait{
      {.kind = WaitKind::kSocket, .object = shows_address ? info.peer_address : "", .peer = peer},
      info.byte_count};
  const auto sockets = sources.get_sockets();
  if (const auto other_end = sockets->find(format_socket_link(info.peer_inode)); other_end != sockets->end())
    wait.queued_byte_count = other_end->second.unread_byte_count;
  return wait;
}

MeasuredWait describe_descriptor(const Process& process, pid_t thread_id, int number,
                                 const EvidenceSources& sources) {
  const Descriptor descriptor{thread_id, number};
  const std::string target = read_descriptor_link(process, thread_id, number);
  if (target.empty() || target.starts_with("anon_inode:")) return {{.kind = WaitKind::kEvent}};
  if (target.starts_with("/dev/pts/") || target.starts_with("/dev/tty"))
    return {{.kind = WaitKind::kTerminal}};
  if (target.starts_with("socket:")) {
    const auto sockets = sources.get_sockets();
    if (sockets->contains(target)) return describe_socket(process.get_pid(), sockets->at(target), sources);
    return {{.kind = WaitKind::kSocket}};
  }
  // The cached type suffices, so this does not wait for a file server.
  struct statx status {};
  statx(AT_FDCWD, descriptor.get_path("fd").c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE, &status);
  Wait wait{.kind = S_ISFIFO(status.stx_mode) ? WaitKind::kPipe : WaitKind::kFile,
            .object = target.starts_with("pipe:") ? "" : escape_control_characters(target)};
  if (wait.kind == WaitKind::kFile) return {wait, status.stx_size};
  // A holder of a FIFO that can both read and write is no evidence of a writer.
  const mode_t other_access = read_access(descriptor) == S_IWUSR ? S_IRUSR : S_IWUSR;
  wait.peer = find_holder(process.get_pid(), target, sources,
                          [&](const Descriptor& holder) { return read_access(holder) == other_access; });
  if (number <= STDERR_FILENO && wait.object.empty())
    wait.object = std::array{"stdin", "stdout", "stderr"}[number];
  return {wait};
}

}  // namespace

MeasuredWait describe_descriptors(const Process& process, pid_t thread_id, std::vector<int> numbers,
                                  const EvidenceSources& sources) {
  Wait wait{.kind = numbers.empty() ? WaitKind::kSleep : WaitKind::kEvent};
  uint64_t byte_count = 0;
  uint64_t queued_byte_count = 0;
  std::optional<uint64_t> timeout_ms;
  EvidenceSources part_sources = sources;
  for (size_t index = 0; index < std::min(numbers.size(), kMaxDescriptorCount); ++index) {
    part_sources.finds_holders &= index < kMaxPeerLookupCount;
    const MeasuredWait part = describe_descriptor(process, thread_id, numbers[index], part_sources);
    byte_count += part.byte_count;
    queued_byte_count += part.queued_byte_count;
    if (get_relevance(part) > get_relevance(wait)) wait = part;
    if (part.kind != WaitKind::kEvent) continue;
    // The targets of an epoll descriptor, or the remaining time of a timerfd.
    const std::string text =
        process.read_thread_file(thread_id, fmt::format("fdinfo/{}", numbers[index])).value_or("");
    for (std::string_view line : split_fields(text, '\n')) {
      if (consume_prefix(line, "tfd:"))
        numbers.push_back(static_cast<int>(parse_leading_number(trim_text(line))));
      if (consume_prefix(line, "it_value: (") && line != "0, 0)")
        timeout_ms = std::min(timeout_ms.value_or(UINT64_MAX), 1000 * (parse_leading_number(line) + 1));
    }
  }
  wait.timeout_ms = timeout_ms;
  return {wait, byte_count, queued_byte_count};
}

Wait describe_file_lock(const Process& process, pid_t thread_id, int number, bool is_ofd_lock,
                        const EvidenceSources& sources) {
  const std::string target = read_descriptor_link(process, thread_id, number);
  const auto locks = list_awaited_locks(is_ofd_lock ? -1 : process.get_pid());
  std::set<std::string> held_locks;
  // /proc/locks names the process that took the lock. The holders are those that have its descriptor now.
  const Peer peer = find_holder(process.get_pid(), target, sources, [&](const Descriptor& holder) {
    const std::string text = read_file(holder.get_path("fdinfo")).value_or("");
    const auto lock =
        std::ranges::find_if(locks, [&](const auto& line) { return text.find(line) != text.npos; });
    if (lock != locks.end()) held_locks.insert(*lock);
    return lock != locks.end();
  });
  // Of several contended ranges of the file, the awaited one is unknown.
  return {.kind = WaitKind::kFileLock,
          .object = escape_control_characters(target),
          .peer = held_locks.size() == 1 ? peer : Peer()};
}

}  // namespace tgfs::process
