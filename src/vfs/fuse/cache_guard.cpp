#include "vfs/fuse/cache_guard.h"

#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

constexpr off_t kGuardOffset = off_t{1} << 62;
static_assert(kEndMarkerOffset < kGuardOffset);

void receive_guard_page(fuse_req_t notification, void* request, fuse_ino_t /*id*/, off_t /*offset*/,
                        fuse_bufvec* page) {
  const auto check = get_state(notification).guard_checks.extract(static_cast<fuse_req_t>(request));
  const bool has_page = fuse_buf_size(page) > 0;
  fuse_reply_none(notification);
  check.mapped()(has_page);
}

}  // namespace

void guard_cache(MountState& state, Inode& inode, int flags) {
  // An invalidation waits for the pages of pending reads, which only another open can have.
  const bool is_only_open = inode.open_count == 1;
  // The kernel may have the size of the lookup, and the pages of an earlier open.
  if (inode.status.size) fuse_lowlevel_notify_inval_inode(state.session, inode.id, is_only_open ? 0 : -1, 0);
  if (!is_only_open) return;
  inode.cache_access = CacheAccess::kRefused;
  if (!is_opened_for_writing(flags)) raise_nominal_size(state, inode);
}

// A second guard page would make the page faults of an existing mapping fail.
void raise_nominal_size(MountState& state, Inode& inode) {
  const bool is_guard = inode.cache_access == CacheAccess::kRefused;
  char byte = 0;
  fuse_bufvec page{.count = 1, .buf = {{.size = 1, .mem = &byte}}};
  if (fuse_lowlevel_notify_store(state.session, inode.id, is_guard ? kGuardOffset : kEndMarkerOffset, &page,
                                 FUSE_BUF_NO_SPLICE) == 0 &&
      is_guard && inode.status.size)
    inode.cache_access = CacheAccess::kGuarded;
}

// The kernel passes a reply that an invalidation has overtaken to the caller, and does not store it.
void keep_nominal_size(MountState& state, const Inode& inode) {
  if (is_generated_file(inode.status) ||
      ((inode.cache_access == CacheAccess::kGuarded || inode.has_end_marker) && inode.open_count > 0))
    fuse_lowlevel_notify_inval_inode(state.session, inode.id, -1, 0);
}

void end_guard(Inode& inode) {
  inode.has_end_marker = false;
  if (inode.cache_access == CacheAccess::kGuarded) inode.cache_access = CacheAccess::kAllowed;
}

void check_cache_read(fuse_req_t request, const InodePointer& inode, std::function<void()> on_allowed) {
  MountState& state = get_state(request);
  const auto finish = [request, inode, on_allowed = std::move(on_allowed)](bool is_refused) {
    if (is_refused) return reply_status(request, make_error(EINVAL, ""));
    end_guard(*inode);  // A short read sets the kernel's size.
    on_allowed();
  };
  if (inode->cache_access != CacheAccess::kGuarded)
    return finish(inode->cache_access == CacheAccess::kRefused);
  if (fuse_lowlevel_notify_retrieve(state.session, inode->id, 1, kGuardOffset, request) != 0)
    return finish(true);
  state.guard_checks[request] = finish;
}

void add_cache_guard_operations(fuse_lowlevel_ops& operations) {
  operations.retrieve_reply = receive_guard_page;
}

}  // namespace tgfs::fuse
