#include "vfs/fuse/fuse_mount.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include <filesystem>

#include "base/common/file_descriptor.h"
#include "runtime/session/dead_mount.h"
#include "vfs/fuse/connection_record.h"
#include "vfs/fuse/device_store.h"
#include "vfs/fuse/init_request.h"
#include "vfs/fuse/request.h"

namespace tgfs {
namespace {

// The kernel's limit. A write that the kernel splits starts with a part above kMaxWriteBytes, and is refused.
constexpr unsigned kMaxTransferBytes = 1U << 20;
static_assert(kMaxWriteBytes <= kMaxTransferBytes / 2);
// The kernel faults in the client's buffer for a whole request, which takes 0.7 ms for a new buffer of 1 MiB.
constexpr unsigned kSmallReadBytes = 128U << 10;
constexpr int kMaxRequestsPerTurn = 64;
constexpr int kMaxRequestsPerBarrier = 4096;

void negotiate_features(void* state, fuse_conn_info* connection) {
  connection->max_read = static_cast<fuse::MountState*>(state)->max_read_bytes;
  connection->max_write = kMaxTransferBytes;
  // Before Linux 4.20, a request has at most 32 pages.
  static_cast<fuse::MountState*>(state)->max_write_bytes =
      std::min(kMaxTransferBytes, (connection->proto_minor >= 28 ? 256U : 32U) * getpagesize());
  connection->want =
      connection->capable &
      (FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_PARALLEL_DIROPS |
       FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_AUTO_INVAL_DATA);
}

// libfuse prints the cause of a failed mount instead of returning it.
std::string diagnose_mount_failure(const std::string& mount_point) {
  if (!FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC))) {
    return make_system_error("FUSE is unavailable: /dev/fuse").value().message +
           " (load the module `fuse` and allow access to the device)";
  }
  if (::access(mount_point.c_str(), W_OK) != 0) return "the directory is not writable";
  return "FUSE is unavailable: fusermount3 is missing or refused the mount (install the package `fuse3`)";
}

bool is_fuse_mount_point(const std::filesystem::path& directory) {
  struct statfs file_system {};
  struct stat status {};
  struct stat parent_status {};
  return ::statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC &&
         ::stat(directory.c_str(), &status) == 0 &&
         ::stat(directory.parent_path().c_str(), &parent_status) == 0 &&
         status.st_dev != parent_status.st_dev;
}

class SessionMount final : public FuseMount {
 public:
  SessionMount(EventLoop& loop, FileDescriptor stream, client_protocol::Channel::Connector reconnect,
               const MountOptions& options)
      : loop_(loop),
        ends_with_session_(options.ends_with_session),
        device_store_(options.device_store),
        channel_(std::move(stream), std::move(reconnect), /*is_mount=*/true),
        channel_timer_(loop.create_timer([this] { advance_channel(); })),
        state_(
            std::make_shared<fuse::MountState>(loop, fuse::RemoteNamespace(channel_, get_process_budget()))) {
    state_->max_read_bytes = options.has_small_results ? kSmallReadBytes : kMaxTransferBytes;
    if (options.is_remote) channel_.mark_as_remote();
    channel_.set_observers([this] { channel_watch_.reset(); }, [this] { watch_channel(); });
    channel_.set_barrier_handler([this] { process_requests(kMaxRequestsPerBarrier); });
    watch_channel();
  }

  ~SessionMount() override {
    watch_.reset();
    channel_.close({ENOTCONN, "the mount has ended"});
    if (record_) fuse::clear_device_store(device_store_);
    if (state_->session != nullptr) {
      fuse_session_unmount(state_->session);
      fuse_session_destroy(state_->session);
    }
    if (!inherited_mount_point_.empty()) std::ignore = remove_dead_mount(inherited_mount_point_);
    std::free(buffer_.mem);
  }

  Status mount(const std::string& mount_point) {
    if (!open_session(mount_point)) {
      return make_error(ENODEV, "cannot mount on {}: {}; without --mount, use `tgfs ls|read|write`",
                        mount_point, diagnose_mount_failure(mount_point));
    }
    // No other program may inherit the descriptor: the mount fails at once only when its last copy is closed.
    const int descriptor = fuse_session_fd(state_->session);
    if (::fcntl(descriptor, F_SETFD, FD_CLOEXEC) != 0) return make_system_error("/dev/fuse");
    const int size = fuse_session_receive_buf(state_->session, &buffer_);
    if (size <= 0) return make_error(ENODEV, "cannot mount on {}: the kernel sent no request", mount_point);
    fuse::process_init_request(state_->session, buffer_);
    if (::fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) return make_system_error("/dev/fuse");
    // After a failure the store is empty, and a successor mounts again.
    if (device_store_ >= 0) std::ignore = share_device(get_request(size));
    watch_device();
    return {};
  }

  // Until this has returned, each access to `mount_point` blocks.
  Status resume_mount(const std::string& mount_point, fuse::StoredDevice stored) {
    Result<fuse::ConnectionRecord> record = fuse::ConnectionRecord::resume(std::move(stored.record));
    Result<FileDescriptor> device = record ? fuse::clone_device(stored.device.get()) : forward_error(record);
    if (!device) return forward_error(device);
    if (!open_session(fmt::format("/dev/fd/{}", device->get())))
      return make_error(ENODEV, "cannot continue the mount on {}", mount_point);
    const int descriptor = device->release();  // libfuse closes it.
    if (Status status = fuse::replay_init_request(state_->session, record->get_init_request()); !status)
      return status;
    record_ = std::move(*record);
    inherited_mount_point_ = mount_point;
    state_->inodes.skip_ids(state_->last_handle = record_->get_base_id());
    record_->wake_inherited_polls(descriptor);
    watch_device();
    return {};
  }

 private:
  // `source` is a mount point, or /dev/fd/N for a device that is mounted.
  bool open_session(const std::string& source) {
    fuse_lowlevel_ops operations{.init = negotiate_features};
    fuse::add_lookup_operations(operations);
    fuse::add_directory_operations(operations);
    fuse::add_name_operations(operations);
    fuse::add_file_operations(operations);
    fuse::add_read_operations(operations);
    fuse::add_write_operations(operations);
    fuse::add_cache_guard_operations(operations);
    fuse::add_lock_operations(operations);
    fuse_args arguments{};
    fuse_opt_add_arg(&arguments, "tgfsd");
    fuse_opt_add_arg(
        &arguments,
        fmt::format("-ofsname=tgfs,subtype=tgfs,noatime,max_read={}", state_->max_read_bytes).c_str());
    state_->session = fuse_session_new(&arguments, &operations, sizeof operations, state_.get());
    fuse_opt_free_args(&arguments);
    return state_->session != nullptr && fuse_session_mount(state_->session, source.c_str()) == 0;
  }

  // Invariant: each request is read from a descriptor that ends with this process, so a crash leaves no
  // caller waiting for a reply.
  Status share_device(std::string_view init_request) {
    const int descriptor = fuse_session_fd(state_->session);
    Result<fuse::ConnectionRecord> record = fuse::ConnectionRecord::create(init_request);
    const Result<FileDescriptor> clone = record ? fuse::clone_device(descriptor) : forward_error(record);
    if (!clone) return forward_error(clone);
    if (Status status = fuse::store_device(device_store_, descriptor, record->get_descriptor()); !status)
      return status;
    ::dup3(clone->get(), descriptor, O_CLOEXEC);
    record_ = std::move(*record);
    return {};
  }

  void watch_device() {
    watch_ = loop_.watch_descriptor(fuse_session_fd(state_->session),
                                    [this](bool, bool) { process_requests(kMaxRequestsPerTurn); });
  }

  std::string_view get_request(int size) const {
    return {static_cast<const char*>(buffer_.mem), static_cast<size_t>(size)};
  }

  void watch_channel() {
    if (channel_.is_closed()) return ends_with_session_ ? loop_.stop() : void();
    if (!channel_watch_)
      channel_watch_ =
          loop_.watch_descriptor(channel_.get_descriptor(), [this](bool, bool) { advance_channel(); });
    channel_watch_->set_interest(true, channel_.has_output());
    channel_timer_->set_expiry(channel_.get_wakeup());
  }

  void advance_channel() {
    channel_.advance();
    // A first read is timed at its receipt, so that precedes the copies for other readers.
    if (state_->read_replies.has_replies()) process_requests(kMaxRequestsPerTurn);
    watch_channel();
  }

  void process_requests(int max_count) {
    for (int count = 0; count < max_count; ++count) {
      const int size = fuse_session_receive_buf(state_->session, &buffer_);
      if (size <= 0) {
        // Any other result means that a user has unmounted the directory. The session continues.
        if (size != -EAGAIN && size != -EINTR) loop_.stop();
        break;
      }
      if (!record_ || !record_->intercept_request(fuse_session_fd(state_->session), get_request(size)))
        fuse_session_process_buf(state_->session, &buffer_);
    }
    state_->read_replies.flush_replies();
  }

  EventLoop& loop_;
  bool ends_with_session_;
  int device_store_;
  std::optional<fuse::ConnectionRecord> record_;  // Set if a successor can continue the mount.
  std::string inherited_mount_point_;
  client_protocol::Channel channel_;
  std::unique_ptr<DescriptorWatch> channel_watch_;
  std::unique_ptr<Timer> channel_timer_;
  std::shared_ptr<fuse::MountState> state_;
  fuse_buf buffer_{};
  std::unique_ptr<DescriptorWatch> watch_;
};

Result<std::string> prepare_mount_point(const std::string& mount_point) {
  if (const Status status = remove_dead_mount(mount_point); !status) return forward_error(status);
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(mount_point + "/", error);
  if (error) return make_error(error.value(), "cannot mount on {}: {}", mount_point, error.message());
  // An unmount takes a path, so the owner of the lower mount would detach the upper one.
  if (is_fuse_mount_point(directory)) {
    return make_error(EBUSY, "cannot mount on {}: another session or FUSE file system is mounted there",
                      mount_point);
  }
  return directory;
}

}  // namespace

Result<std::unique_ptr<FuseMount>> create_fuse_mount(EventLoop& loop, FileDescriptor stream,
                                                     client_protocol::Channel::Connector reconnect,
                                                     const MountOptions& options) {
  auto mount = std::make_unique<SessionMount>(loop, std::move(stream), std::move(reconnect), options);
  std::optional<fuse::StoredDevice> stored = fuse::load_device(options.device_store);
  const Status status = stored
                            ? mount->resume_mount(options.mount_point, std::move(*stored))
                            : prepare_mount_point(options.mount_point).and_then([&](const auto& directory) {
                                return mount->mount(directory);
                              });
  if (!status) return forward_error(status);
  return mount;
}

}  // namespace tgfs
