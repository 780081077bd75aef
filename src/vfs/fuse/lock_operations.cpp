// File locks are refused. A file has many paths and kernel inodes, so a lock in this kernel would exclude
// nobody, and one on the node could block the job.
#include <sys/file.h>

#include "vfs/fuse/request.h"

namespace tgfs::fuse {

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/,
                        struct flock* /*lock*/) { fuse_reply_err(request, ENOLCK); };
  operations.setlk = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/, struct flock* lock,
                        int /*should_wait*/) {
    fuse_reply_err(request, lock->l_type == F_UNLCK ? 0 : ENOLCK);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*info*/, int operation) {
    fuse_reply_err(request, (operation & LOCK_UN) != 0 ? 0 : ENOLCK);
  };
}

}  // namespace tgfs::fuse
