#include "vfs/socket/client_server.h"

#include <filesystem>

#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/unix_socket.h"
#include "vfs/socket/client_connection.h"

namespace tgfs {
namespace {

// While the process has no free descriptor, the listener stays readable; it is polled at this interval.
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);

// Less than a named group takes, so that a client can connect to remove one.
constexpr uint64_t kConnectionBytes = 2 << 10;

// The client takes the error for the reply to its first request.
void refuse_connection(int descriptor, const Error& error) {
  const std::string frame =
      client_protocol::encode_frame(client_protocol::ReplyBody<client_protocol::EmptyReply>(error));
  ::send(descriptor, frame.data(), frame.size(), MSG_NOSIGNAL);
}

class SocketServer final : public ClientServer {
 public:
  SocketServer(ServerContext context, std::string socket_path, FileDescriptor listener)
      : context_(std::move(context)),
        socket_path_(std::move(socket_path)),
        socket_file_(::open(socket_path_.c_str(), O_PATH | O_CLOEXEC)),
        listener_(std::move(listener)),
        watch_(context_.loop.watch_descriptor(listener_.get(), [this](bool, bool) { accept_connection(); })),
        retry_timer_(context_.loop.create_timer([this] { watch_->set_interest(true, false); })) {}

  // After the deletion of the session directory, the path may be another session's.
  ~SocketServer() override {
    std::error_code error;
    if (std::filesystem::equivalent(get_descriptor_path(socket_file_), socket_path_, error))
      ::unlink(socket_path_.c_str());
  }

 private:
  void accept_connection() {
    const auto accept_socket = [this] {
      return FileDescriptor(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    };
    if (!spare_descriptor_) spare_descriptor_ = FileDescriptor(::open("/", O_PATH | O_CLOEXEC));
    FileDescriptor socket = accept_socket();
    if (!socket && errno == EMFILE && spare_descriptor_) {
      spare_descriptor_.reset();
      if (const FileDescriptor refused = accept_socket()) {
        return refuse_connection(
            refused.get(),
            {EMFILE, fmt::format("the front end has no descriptors left beside its {} client connections",
                                 connections_.size())});
      }
    }
    if (!socket) {
      if (errno == EAGAIN) return;
      watch_->set_interest(false, false);
      return retry_timer_->set_expiry(Clock::now() + kAcceptRetryInterval);
    }
    const int descriptor = socket.get();
    const Result<ucred> peer = client_protocol::get_peer_credentials(descriptor);
    if (!peer || (peer->uid != ::geteuid() && peer->uid != 0)) return;
    auto memory = reserve_memory(context_.file_system.get_budget(), kConnectionBytes);
    if (!memory) return refuse_connection(descriptor, memory.error());
    connections_[descriptor] = attach_reservation(
        std::make_shared<ClientConnection>(context_, std::move(socket),
                                           [this, descriptor] { connections_.erase(descriptor); }),
        std::move(*memory));
  }

  ServerContext context_;
  std::string socket_path_;
  FileDescriptor socket_file_;
  FileDescriptor listener_;
  FileDescriptor spare_descriptor_;  // Closed in order to refuse a connection with its cause.
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> retry_timer_;
  std::map<int, std::shared_ptr<ClientConnection>> connections_;
};

}  // namespace

Result<std::unique_ptr<ClientServer>> create_client_server(EventLoop& loop, FileSystem& file_system,
                                                           SessionService& session,
                                                           const std::string& socket_path,
                                                           std::function<void()> on_shut_down) {
  Result<FileDescriptor> listener = client_protocol::listen_on_socket(socket_path);
  if (!listener) return forward_error(listener);
  return std::make_unique<SocketServer>(ServerContext{loop, file_system, session, std::move(on_shut_down)},
                                        socket_path, std::move(*listener));
}

}  // namespace tgfs
