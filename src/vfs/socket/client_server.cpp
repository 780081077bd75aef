#include "vfs/socket/client_server.h"

#include <sys/resource.h>

#include <filesystem>

#include "base/common/child_process.h"
#include "base/common/process_state.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/unix_socket.h"
#include "vfs/namespace/result_store.h"
#include "vfs/socket/client_connection.h"

namespace tgfs {
namespace {

// While the process has no free descriptor, the listener stays readable; it is polled at this interval.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);

// Less than a named group takes, so that a client can connect to remove one.
constexpr uint64_t kConnectionBytes = 2 << 10;

// Invariant: clients leave the highest descriptors to the links that bypass relays. Linux assigns the lowest
// one that is free.
bool is_reserved_descriptor(int descriptor) {
  constexpr rlim_t kMaxReservedCount = 1024;
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         std::cmp_greater_equal(descriptor, limit.rlim_cur - std::min(limit.rlim_cur / 4, kMaxReservedCount));
}

constexpr Duration kOwnerCheckInterval = std::chrono::milliseconds(500);

void refuse_connection(int descriptor, const Error& error) {
  const std::string frame = client_protocol::encode_frame(
      client_protocol::ResponseHeader{}, client_protocol::ReplyBody<client_protocol::EmptyReply>(error));
  ::send(descriptor, frame.data(), frame.size(), MSG_NOSIGNAL);
}

class SocketServer final : public ClientServer {
 public:
  SocketServer(ServerContext context, int listener)
      : context_(std::move(context)),
        listener_(listener),
        watch_(context_.loop.watch_descriptor(listener_, [this](bool, bool) { accept_connection(); })),
        retry_timer_(context_.loop.create_timer([this] { watch_->set_interest(true, false); })),
        owner_check_timer_(context_.loop.create_timer([this] { remove_abandoned_groups(); })) {
    context_.file_system.get_results().begin_term(context_.session.get_term());
    owner_check_timer_->set_expiry(Clock::now() + kOwnerCheckInterval);
  }

  void set_accepting(bool is_accepting) override { watch_->set_interest(is_accepting, false); }

  FileDescriptor connect_remote_client() override {
    Result<DescriptorPair> sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
    if (!sockets) return {};
    add_connection(std::move(sockets->first));
    return std::move(sockets->second);
  }

 private:
  // An idle client claims its files and temporary groups only at its next call.
  void remove_abandoned_groups() {
    std::erase_if(context_.unclaimed_groups, [this](const auto& group) {
      // After a takeover, a PID may be one of the other host.
      const bool is_remote = group.second == kRemoteClientPid || context_.session.get_term() > 0;
      if (is_remote ? Clock::now() < start_time_ + kInheritanceDuration : !has_process_exited(group.second))
        return false;
      context_.file_system.remove_directory(group.first);
      return true;
    });
    for (const uint64_t key : context_.clients.take_exited_clients())
      context_.file_system.close_unclaimed_groups(key);
    if (!context_.unclaimed_groups.empty() || context_.clients.has_inherited_clients())
      owner_check_timer_->set_expiry(Clock::now() + kOwnerCheckInterval);
  }

  void accept_connection() {
    const auto accept_socket = [this] {
      return FileDescriptor(::accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    };
    if (!spare_descriptor_) spare_descriptor_ = FileDescriptor(::open("/", O_PATH | O_CLOEXEC));
    FileDescriptor socket = accept_socket();
    const auto refuse_socket = [this](const FileDescriptor& refused) {
      refuse_connection(
          refused.get(),
          {EMFILE, fmt::format("the front end has no descriptors left beside its {} client connections",
                               connections_.size())});
    };
    if (!socket && errno == EMFILE && spare_descriptor_) {
      spare_descriptor_.reset();
      if (const FileDescriptor refused = accept_socket()) return refuse_socket(refused);
    }
    if (socket && is_reserved_descriptor(socket.get())) return refuse_socket(socket);
    if (!socket) {
      if (errno == EAGAIN) return;
      watch_->set_interest(false, false);
      return retry_timer_->set_expiry(Clock::now() + kAcceptRetryInterval);
    }
    if (client_protocol::is_trusted_peer(socket.get())) add_connection(std::move(socket));
  }

  void add_connection(FileDescriptor socket) {
    const int descriptor = socket.get();
    auto memory = reserve_memory(context_.file_system.get_budget(), kConnectionBytes);
    if (!memory) return refuse_connection(descriptor, memory.error());
    connections_[descriptor] = attach_reservation(
        std::make_shared<ClientConnection>(context_, std::move(socket),
                                           [this, descriptor] { connections_.erase(descriptor); }),
        std::move(*memory));
  }

  ServerContext context_;
  const TimePoint start_time_ = Clock::now();
  int listener_;
  FileDescriptor spare_descriptor_;  // Closed in order to refuse a connection with its cause.
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> owner_check_timer_;
  std::map<int, std::shared_ptr<ClientConnection>> connections_;
};

}  // namespace

Result<std::unique_ptr<ClientListener>> ClientListener::create(const std::string& socket_path) {
  return client_protocol::listen_on_socket(socket_path).map([&](FileDescriptor&& socket) {
    return std::make_unique<ClientListener>(socket_path, std::move(socket));
  });
}

ClientListener::ClientListener(std::string socket_path, FileDescriptor socket)
    : socket_path_(std::move(socket_path)),
      socket_file_(::open(socket_path_.c_str(), O_PATH | O_CLOEXEC)),
      socket_(std::move(socket)) {}

// After the deletion of the session directory, the path may be another session's.
ClientListener::~ClientListener() {
  std::error_code error;
  if (std::filesystem::equivalent(get_descriptor_path(socket_file_), socket_path_, error))
    ::unlink(socket_path_.c_str());
}

std::unique_ptr<ClientServer> create_client_server(EventLoop& loop, FileSystem& file_system,
                                                   SessionService& session, const ClientListener& listener,
                                                   std::function<void()> on_shut_down) {
  return std::make_unique<SocketServer>(ServerContext{loop, file_system, session, std::move(on_shut_down)},
                                        listener.get_descriptor());
}

}  // namespace tgfs
