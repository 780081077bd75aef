#include "tgfsd/node_name_lock.h"

#include <openssl/sha.h>

#include <csignal>

#include "provider/process/polling.h"

namespace tgfs {
namespace {

constexpr Duration kExitTimeout = std::chrono::milliseconds(800);
// An ID is a read lock on one byte of this inode, which is the same in every network and mount namespace.
// Nobody can open it for writing, so no lock conflicts.
constexpr const char* kLockPath = "/proc/self/ns/user";

int get_lock_descriptor() {
  static const int descriptor = ::open(kLockPath, O_RDONLY | O_CLOEXEC);
  return descriptor;
}

uint64_t compute_secure_digest(const std::string& text) {
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest[0];
}

off_t compute_lock_offset(std::string_view lock_id) {
  return static_cast<off_t>(compute_secure_digest(fmt::format("tgfs-node {} {}", ::geteuid(), lock_id)) >>
                            2U);
}

// F_GETLK names only one holder, which may be another user.
std::vector<pid_t> list_lock_holders(off_t offset) {
  const std::string locks = read_file("/proc/locks").value_or("");
  const std::string suffix = fmt::format(" {0} {0}", offset);
  std::vector<pid_t> pids;
  for (const std::string_view line : split_fields(locks, '\n')) {
    // A line is `1: POSIX  ADVISORY  READ PID DEVICE:INODE START END`.
    constexpr std::string_view kType = " READ ";
    if (const size_t position = line.find(kType); position != line.npos && line.ends_with(suffix))
      pids.push_back(
          static_cast<pid_t>(parse_leading_number(trim_text(line.substr(position + kType.size())))));
  }
  return pids;
}

}  // namespace

std::string format_incarnation_lock_id(uint64_t incarnation) {
  return fmt::format("incarnation {}", incarnation);
}

std::string format_session_lock_id(uint64_t stop_session) { return fmt::format("session {}", stop_session); }

std::string compute_session_fingerprint(const SessionKey& key, std::string_view join_address) {
  return fmt::format("{:016x}",
                     compute_secure_digest(fmt::format("tgfs-session {}{}", format_key(key), join_address)));
}

std::string format_server_id(std::string_view session_id, std::string_view name) {
  return fmt::format("{}@{}", session_id, name);
}

Status acquire_daemon_lock(std::string_view lock_id) {
  struct flock range = {.l_type = F_RDLCK, .l_start = compute_lock_offset(lock_id), .l_len = 1};
  if (::fcntl(get_lock_descriptor(), F_SETLK, &range) != 0)
    return make_system_error(fmt::format("cannot lock the daemon's name in {}", kLockPath));
  return {};
}

std::vector<process::ProcessPointer> find_lock_holders(std::string_view lock_id) {
  const off_t offset = compute_lock_offset(lock_id);
  struct flock range = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  std::vector<process::ProcessPointer> daemons;
  if (::fcntl(get_lock_descriptor(), F_GETLK, &range) != 0 || range.l_type == F_UNLCK) return daemons;
  for (const pid_t pid : list_lock_holders(offset)) {
    const auto daemon = process::Process::open(pid);
    if (daemon && pid != ::getpid() && process::is_owned_by_current_user(pid) && (*daemon)->is_tgfs_daemon())
      daemons.push_back(*daemon);
  }
  return daemons;
}

void end_lock_holders(std::string_view lock_id, std::initializer_list<int> signal_numbers) {
  for (const process::ProcessPointer& daemon : find_lock_holders(lock_id)) {
    const auto has_exited = [&] {
      return daemon->read_stat().map(&process::ProcessStat::is_zombie).value_or(true);
    };
    for (const int signal_number : signal_numbers) {
      daemon->try_send_signal(signal_number);
      daemon->try_send_signal(SIGCONT);
      if (process::wait_until(kExitTimeout, has_exited)) break;
    }
  }
}

Status acquire_node_name(std::string_view lock_id, std::initializer_list<int> signal_numbers) {
  end_lock_holders(lock_id, signal_numbers);
  return acquire_daemon_lock(lock_id);
}

}  // namespace tgfs
