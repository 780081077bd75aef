// Reads and polls of files.
#include <poll.h>

#include "vfs/fuse/cache_guard.h"
#include "vfs/fuse/request.h"
#include "vfs/namespace/generated_file.h"

namespace tgfs::fuse {
namespace {

void reply_bytes(fuse_req_t request, FileHandle& handle, const Bytes& content, uint64_t start, size_t size) {
  const std::string_view bytes = content.view.substr(std::min<uint64_t>(start, content.view.size()), size);
  handle.is_content_lost = false;
  // An empty part can end a call that the kernel has split.
  const bool may_continue_call =
      std::exchange(handle.may_have_split_read, bytes.size() == get_state(request).max_read_bytes);
  if (handle.file->get_traits().is_single_real_file && !(may_continue_call && bytes.empty()))
    handle.read_hash = hash_transfer(bytes);
  handle.read_thread = fuse_req_ctx(request)->pid;
  // Partial content ends with its cause instead of an end of file.
  const std::optional<Error>& failure = handle.file->get_read_failure();
  handle.has_reported_failure = failure && bytes.empty();
  if (failure && handle.has_reported_failure) return reply_status(request, tl::unexpected(*failure));
  get_state(request).read_replies.send_reply(request, {bytes, content.owner});
}

// Returns false if the window does not decide the reply. The kernel takes a short read for the end.
bool reply_from_window(fuse_req_t request, FileHandle& handle, size_t size, uint64_t offset) {
  if (!handle.window || offset < handle.window->offset) return false;
  const std::string_view bytes = handle.window->bytes.view;
  const uint64_t start = offset - handle.window->offset;
  if (start + size > bytes.size() && !handle.window->is_last) return false;
  reply_bytes(request, handle, handle.window->bytes, start, size);
  if (start >= bytes.size()) handle.window = {{}, handle.window->offset + bytes.size(), /*is_last=*/true};
  return true;
}

void read_stream(fuse_req_t request, const FilePointer& file, size_t size, int flags) {
  const std::shared_ptr<client_protocol::EventReader> events = file->get_event_reader();
  if ((flags & O_NONBLOCK) != 0 && !events->poll_stream()) return void(fuse_reply_err(request, EAGAIN));
  events->wait_until_readable(make_callback<void>(request, OnInterrupt::kFail, [=] {
    // Another reader of the descriptor was first.
    if (!events->is_readable()) return read_stream(request, file, size, flags);
    const std::string_view bytes = events->take_bytes(size);
    fuse_reply_buf(request, bytes.data(), bytes.size());
  }));
}

void read_range(fuse_req_t request, uint64_t key, size_t size, off_t offset, int flags) {
  MountState& state = get_state(request);
  FileHandle& handle = state.files.at(key);
  const client_protocol::FileTraits& traits = handle.file->get_traits();
  if (traits.is_stream) return read_stream(request, handle.file, size, flags);
  if (traits.is_group_writer) {
    return change_file(
        *handle.file, {.kind = ChangeKind::kRefuseRead},
        make_callback<void>(request, OnInterrupt::kFail, [request] { fuse_reply_err(request, ESPIPE); }));
  }
  const bool is_report = handle.file->has_pending_report();
  if (!is_report && is_generated_file(handle.inode->status)) {
    // An interrupted read still replaces the content, whose start the caller has then never seen.
    if (offset != 0 && handle.is_content_lost) return reply_status(request, make_lost_content_error(offset));
    handle.is_content_lost = offset == 0;
  }
  if (!is_report && offset != 0 && reply_from_window(request, handle, size, offset)) return;
  handle.window.reset();
  const std::shared_ptr<MemoryBudget>& budget = state.file_system.get_budget();
  // Generated content is fetched in windows, so that most results take one round trip.
  const uint64_t window_bytes = std::max<uint64_t>(handle.file->get_window_bytes(), size);
  const Result<SharedReservation> memory = reserve_memory(budget, window_bytes, MemoryUse::kFileContent);
  const bool has_window = !is_report && !traits.is_single_real_file && memory;
  const auto reply = [&state, request, key, size, offset, window_bytes,
                      memory = has_window ? *memory : nullptr](Bytes bytes) {
    FileHandle& reader = state.files.at(key);
    reply_bytes(request, reader, bytes, 0, size);
    if (!memory || reader.file->has_pending_report()) return;
    memory->force_size(bytes.view.size());
    const bool is_last = bytes.view.size() < window_bytes;
    reader.window = {attach_reservation(std::move(bytes), memory), static_cast<uint64_t>(offset), is_last};
  };
  handle.file->read_shared(offset, has_window ? window_bytes : size,
                           make_callback<Bytes>(request, OnInterrupt::kFail, reply));
}

void read_file(fuse_req_t request, fuse_ino_t /*id*/, size_t size, off_t offset, fuse_file_info* info) {
  // Only a read into the page cache has no lock owner.
  if (info->lock_owner != 0) return read_range(request, info->fh, size, offset, info->flags);
  check_cache_read(request, get_state(request).files.at(info->fh).inode,
                   std::bind_front(read_range, request, info->fh, size, offset, info->flags));
}

// Only a stream can be not ready.
void poll_file(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* info, fuse_pollhandle* poll_handle) {
  MountState& state = get_state(request);
  const std::shared_ptr<fuse_pollhandle> notification(poll_handle, fuse_pollhandle_destroy);
  const FilePointer file = state.files.at(info->fh).file;
  if (!file->get_traits().is_stream) {
    fuse_reply_poll(request, POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM);
    return;
  }
  const auto notify = [weak_state = state.weak_from_this(), key = info->fh](const auto& /*reply*/) {
    const auto live_state = weak_state.lock();
    if (!live_state || !live_state->files.contains(key)) return;
    fuse_lowlevel_notify_poll(std::exchange(live_state->files.at(key).poll_notification, nullptr).get());
  };
  const bool is_ready = file->get_event_reader()->poll_stream();
  fuse_reply_poll(request, is_ready ? POLLIN | POLLRDNORM : 0);
  if (!is_ready && notification && !std::exchange(state.files.at(info->fh).poll_notification, notification))
    file->get_event_reader()->wait_until_readable(notify);
}

}  // namespace

void add_read_operations(fuse_lowlevel_ops& operations) {
  operations.read = read_file;
  operations.poll = poll_file;
}

}  // namespace tgfs::fuse
