#include "provider/exports/shared_members.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <thread>

namespace tgfs {
namespace {

constexpr Duration kMaxPollDelay = std::chrono::milliseconds(50);

// A file that is mounted over a name of a shared directory is not shared.
bool is_in_shared_directory(const Location& location, const Inode& inode) {
  return inode.is_shared() && location.parent->inode->get_status().st_dev == inode.get_status().st_dev;
}

}  // namespace

MemberClaim::~MemberClaim() {
  if (lock_file_) run_detached([name = lock_file_.release()] { delete name; });
}

bool MemberClaim::claim_lock_file(const InodePointer& directory, uint64_t number) {
  auto lock_file = TemporaryName::create_lock(directory, number);
  if (lock_file) lock_file_ = std::move(*lock_file);
  return lock_file || lock_file.error().code != EEXIST;
}

bool MemberClaim::claim_file(const Location& location, const Inode& inode, uint64_t change_id) {
  if (is_in_shared_directory(location, inode))
    return claim_lock_file(location.parent->inode, compute_lock_number(change_id, location.name));
  // Only this host has the file, and an abstract socket address leaves its directory unchanged.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof address.sun_path - 1, "tgfs-append-{:x}-{:x}-{:x}", change_id,
                   inode.get_status().st_dev, inode.get_status().st_ino);
  socket_.reset(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return !socket_ || bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
         errno != EADDRINUSE;
}

void MemberClaim::release_claim() {
  lock_file_.reset();
  socket_.reset();
}

std::unique_ptr<TemporaryName> wait_for_commit_turn(const Location& location, const Inode& inode,
                                                    const WriteRequest& request) {
  if (request.group_change_id == 0 || !is_in_shared_directory(location, inode)) return nullptr;
  const InodePointer& directory = location.parent->inode;
  const uint64_t number = compute_lock_number(request.group_change_id, location.name);
  auto lock_file = TemporaryName::create_lock(directory, number);
  if (lock_file) return std::move(*lock_file);
  const TimePoint deadline = Clock::now() + request.turn_timeout;
  for (Duration delay = std::chrono::milliseconds(1);
       TemporaryName::has_lock(*directory, number) && Clock::now() < deadline && request.check_expiry();
       delay = std::min(2 * delay, kMaxPollDelay))
    std::this_thread::sleep_for(delay);
  return nullptr;
}

}  // namespace tgfs
