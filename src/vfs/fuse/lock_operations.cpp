// File locks. A file has many paths and kernel inodes, and is on other hosts, so no lock could exclude its
// other users. An exclusive lock is therefore refused, and a shared one has nothing to conflict with.
#include <sys/file.h>

#include "vfs/fuse/request.h"

namespace tgfs::fuse {
namespace {

void test_record_lock(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/, struct flock* lock) {
  lock->l_type = F_UNLCK;
  fuse_reply_lock(request, lock);
}

void set_record_lock(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/, struct flock* lock,
                     int /*should_wait*/) {
  fuse_reply_err(request, lock->l_type == F_WRLCK ? ENOLCK : 0);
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
