// File locks. A file has many paths and kernel inodes, and is on other hosts, so no lock could exclude its
// other users. An exclusive lock is therefore refused. A shared record lock is refused while a process of a
// node has a conflicting one, but is never taken there, because it could block the job.
#include <sys/file.h>

#include "vfs/fuse/request.h"

namespace tgfs::fuse {
namespace {

// Passes whether a member has a write lock in the range of `lock`.
void find_conflict(fuse_req_t request, uint64_t key, const struct flock& lock,
                   const std::function<void(bool)>& on_done) {
  const Callback<bool> reply = make_callback<bool>(request, OnInterrupt::kFail, on_done);
  get_state(request).files.at(key).file->test_read_lock(
      lock.l_start, lock.l_len, [reply](const Status& status) {
        reply(status || status.error().code == EDEADLK ? Result<bool>(!status) : make_error(ENOLCK, ""));
      });
}

void test_record_lock(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, struct flock* lock) {
  find_conflict(request, info->fh, *lock, [request, answer = *lock](bool has_conflict) mutable {
    answer.l_type = has_conflict ? F_WRLCK : F_UNLCK;
    answer.l_pid = 0;
    fuse_reply_lock(request, &answer);
  });
}

void set_record_lock(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, struct flock* lock,
                     int should_wait) {
  if (lock->l_type != F_RDLCK) {
    fuse_reply_err(request, lock->l_type == F_WRLCK ? ENOLCK : 0);
    return;
  }
  find_conflict(request, info->fh, *lock,
                [request, code = should_wait != 0 ? ENOLCK : EAGAIN](bool has_conflict) {
                  fuse_reply_err(request, has_conflict ? code : 0);
                });
}

void set_file_lock(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/, int operation) {
  fuse_reply_err(request, (operation & LOCK_EX) != 0 ? ENOLCK : 0);
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = test_record_lock;
  operations.setlk = set_record_lock;
  operations.flock = set_file_lock;
}

}  // namespace tgfs::fuse
