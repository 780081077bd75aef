// What the handlers of FUSE requests share.
#pragma once

#include "vfs/fuse/inode_table.h"
#include "vfs/fuse/interrupt_monitor.h"
#include "vfs/fuse/read_replies.h"
#include "vfs/fuse/refused_updates.h"
#include "vfs/fuse/remote_namespace.h"
#include "vfs/fuse/thread_sources.h"
#include "vfs/fuse/walk_timer.h"

namespace tgfs::fuse {

// A part of the latest generated content.
struct ContentWindow {
  Bytes bytes;
  uint64_t offset = 0;
  bool is_last = false;
};

struct FileHandle {
  FilePointer file;
  InodePointer inode;
  pid_t thread = 0;                   // That opened it.
  int flags = 0;                      // Those of the open.
  bool is_content_lost = false;       // The latest read at offset 0 has not been answered with its content.
  bool has_reported_failure = false;  // Of the latest content.
  std::optional<pid_t> split_write_thread;  // Of the latest write, if it may be split or copied.
  pid_t read_thread = 0;                    // Of the latest read.
  bool may_have_split_read = false;         // The latest read request has returned the most that one can.
  std::optional<size_t> read_hash;          // Of the latest read of a single real file. See hash_transfer.
  std::optional<ContentWindow> window;
  std::shared_ptr<fuse_pollhandle> poll_notification;  // Set while a poll waits for a stream.
};

struct DirectoryHandle {
  RemoteListing content;
  InodePointer inode;
  bool has_been_read = false;
};

struct MountState : std::enable_shared_from_this<MountState> {
  MountState(EventLoop& loop, RemoteNamespace served_file_system)
      : file_system(std::move(served_file_system)),
        inodes(file_system.get_budget()),
        interrupts(loop),
        read_replies(loop),
        sources(loop) {}

  RemoteNamespace file_system;
  fuse_session* session = nullptr;
  unsigned max_read_bytes = 0;
  unsigned max_write_bytes = 0;  // Of one request.
  InodeTable inodes;
  InterruptMonitor interrupts;
  ReadReplies read_replies;
  ThreadSources sources;
  RefusedUpdates refused_updates;
  // The reads that await the state of their guard page. See cache_guard.h.
  absl::flat_hash_map<fuse_req_t, std::function<void(bool)>> guard_checks;
  WalkTimer walk_timer;
  absl::flat_hash_map<uint64_t, FileHandle> files;
  // By FileHandle::thread, and by whether the files are open for writing.
  absl::flat_hash_map<std::pair<pid_t, bool>, size_t> file_counts;
  absl::flat_hash_map<uint64_t, DirectoryHandle> directories;
  uint64_t last_handle = 0;
};

// Recognizes the write of what a read has returned, from its size and start.
inline size_t hash_transfer(std::string_view bytes) {
  constexpr size_t kMaxHashedBytes = 256;
  return std::hash<std::string_view>()(bytes.substr(0, kMaxHashedBytes)) + bytes.size();
}

inline MountState& get_state(fuse_req_t request) {
  return *static_cast<MountState*>(fuse_req_userdata(request));
}

// The kernel takes ENOSYS to mean that the mount lacks the operation, and rejects a reply with an errno that
// is internal to it.
inline void reply_status(fuse_req_t request, const Status& status) {
  constexpr int kFirstInternalCode = 512;
  int code = status ? 0 : status.error().code;
  if (code == ENOSYS) code = EOPNOTSUPP;
  if (!status && (code <= 0 || code >= kFirstInternalCode)) code = EIO;
  fuse_reply_err(request, code);
}

// A request with effects is never interrupted: its caller would repeat it.
enum class OnInterrupt : uint8_t { kFail, kContinue };

// Returns a callback that answers `request` with an error, or passes the value to `on_value`, which answers
// it. The callback does nothing once the request has failed with EINTR or the mount is gone.
template <typename Value, typename Handler>
Callback<Value> make_callback(fuse_req_t request, OnInterrupt on_interrupt, Handler on_value) {
  MountState& state = get_state(request);
  auto watch = on_interrupt == OnInterrupt::kFail ? state.interrupts.watch_request(request) : nullptr;
  return [request, watch = std::move(watch), weak_state = state.weak_from_this(),
          on_value = std::move(on_value)](Result<Value> result) {
    if (weak_state.expired() || (watch && !watch->release_request())) return;
    if (!result) return reply_status(request, forward_error(result));
    if constexpr (std::is_void_v<Value>) {
      on_value();
    } else {
      on_value(std::move(*result));
    }
  };
}

// Runs `kHandler` with the request's inode, unless that has been evicted.
template <auto kHandler, typename... Arguments>
void pass_inode(fuse_req_t request, fuse_ino_t id, Arguments... arguments) {
  InodeTable& inodes = get_state(request).inodes;
  if (inodes.contains(id)) return kHandler(request, inodes.get_inode(id), arguments...);
  fuse_reply_err(request, ESTALE);
}

// Returns the key in `state.files` of the latest open of `inode`, which must be an open file. It has several
// opens only through a bind mount or /proc/PID/fd.
inline uint64_t find_latest_handle(const MountState& state, const InodePointer& inode) {
  uint64_t latest_key = 0;
  uint32_t remaining_count = inode->open_count;
  for (const auto& [key, handle] : state.files) {
    if (handle.inode != inode) continue;
    latest_key = std::max(latest_key, key);
    if (--remaining_count == 0) break;
  }
  return latest_key;
}

bool has_selector(std::string_view path);

// Returns the path that has the type and the listing of the mount's `path`. Below the exports of one node,
// that is its path in `links/`.
std::string get_lookup_path(std::string path);

// Whether the layout implies that `path` is a directory, and no real one is behind it.
inline bool is_virtual_directory(std::string_view path, const PathStatus& status) {
  return is_directory(status) && status.is_predicted && path.find("/files/") == std::string_view::npos;
}

// Counts a lookup of `path`, and returns its entry. The kernel does not cache the attributes.
fuse_entry_param add_entry(MountState& state, const InodePointer& parent, std::string path,
                           const PathStatus& status);

// Answers a lookup of `path`, or its creation.
void reply_entry(fuse_req_t request, const InodePointer& parent, const std::string& path,
                 const PathStatus& status);

// Answers with the attributes that the inode has now, or with `size` instead of its own.
void reply_attributes(fuse_req_t request, const Inode& inode, std::optional<uint64_t> size = std::nullopt);

// Sets the size of the kernel's inode, which SEEK_END uses.
void reply_seek_attributes(fuse_req_t request, const Inode& inode, uint64_t size);

void add_lookup_operations(fuse_lowlevel_ops& operations);
void add_directory_operations(fuse_lowlevel_ops& operations);
void add_name_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_read_operations(fuse_lowlevel_ops& operations);
void add_write_operations(fuse_lowlevel_ops& operations);
void add_cache_guard_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

}  // namespace tgfs::fuse
