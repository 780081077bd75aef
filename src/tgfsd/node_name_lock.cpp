#include "tgfsd/node_name_lock.h"

#include <openssl/sha.h>

#include <csignal>

#include "provider/process/polling.h"
#include "provider/process/process.h"

namespace tgfs {
namespace {

constexpr Duration kExitTimeout = std::chrono::milliseconds(800);

off_t compute_lock_offset(std::string_view server_id) {
  const std::string text = fmt::format("tgfs-node {} {}", ::geteuid(), server_id);
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return static_cast<off_t>(digest[0] >> 2U);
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

void terminate_server(pid_t pid) {
  const auto server = process::Process::open(pid);
  if (!server || pid == ::getpid() || !process::is_owned_by_current_user(pid) || !(*server)->is_tgfs_daemon())
    return;
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    (*server)->try_send_signal(signal_number);
    (*server)->try_send_signal(SIGCONT);
    const auto has_exited = [&] {
      return (*server)->read_stat().map(&process::ProcessStat::is_zombie).value_or(true);
    };
    if (process::wait_until(kExitTimeout, has_exited)) return;
  }
}

}  // namespace

Status acquire_node_name(std::string_view server_id) {
  // An ID is a read lock on one byte of this inode, which is the same in every network and mount namespace.
  // Nobody can open it for writing, so no lock conflicts.
  constexpr const char* kPath = "/proc/self/ns/user";
  static const int descriptor = ::open(kPath, O_RDONLY | O_CLOEXEC);
  const off_t offset = compute_lock_offset(server_id);
  struct flock range = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  if (::fcntl(descriptor, F_GETLK, &range) == 0 && range.l_type != F_UNLCK)
    std::ranges::for_each(list_lock_holders(offset), terminate_server);
  range = {.l_type = F_RDLCK, .l_start = offset, .l_len = 1};
  if (::fcntl(descriptor, F_SETLK, &range) != 0)
    return make_system_error(fmt::format("cannot lock the node name in {}", kPath));
  return {};
}

}  // namespace tgfs
