#include "tgfs/remote/dialer.h"

#include <algorithm>
#include <csignal>

#include "base/common/child_process.h"
#include "base/common/lines.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/transport/handshake.h"
#include "runtime/transport/host_address.h"
#include "runtime/transport/tcp_socket.h"
#include "tgfs/remote/credential.h"

namespace tgfs::remote {
namespace {

using AttemptCallback = std::function<void(Result<Transport>)>;
using AttemptResult = Result<std::unique_ptr<ConnectionAttempt>>;

constexpr size_t kMaxDiagnosticBytes = 2048;
constexpr std::string_view kRefusedLoginHint =
    " (ssh must log in without a prompt; set its options in TGFS_SSH_COMMAND)";

class CommandAttempt final : public ConnectionAttempt {
 public:
  CommandAttempt(EventLoop& loop, pid_t pid, FileDescriptor socket, FileDescriptor error_pipe,
                 AttemptCallback on_done)
      : pid_(pid),
        socket_(std::move(socket)),
        error_pipe_(std::move(error_pipe)),
        on_done_(std::move(on_done)),
        socket_watch_(loop.watch_descriptor(socket_.get(), [this](bool, bool) { read_gateway_line(); })),
        error_watch_(loop.watch_descriptor(error_pipe_.get(), [this](bool, bool) { read_diagnostics(); })) {}

  ~CommandAttempt() override {
    ::kill(pid_, SIGKILL);
    wait_for_child(pid_);
  }

  static AttemptResult start(const std::vector<std::string>& arguments, EventLoop& loop,
                             AttemptCallback on_done) {
    Result<DescriptorPair> sockets = create_socket_pair(SOCK_STREAM);
    Result<DescriptorPair> pipe = sockets ? create_pipe() : forward_error(sockets);
    if (!pipe) return forward_error(pipe);
    for (const int descriptor : {sockets->first.get(), pipe->first.get()})
      ::fcntl(descriptor, F_SETFL, O_NONBLOCK);
    const Result<pid_t> pid = start_program(
        arguments, {.child = {.parent_death_signal = SIGKILL},
                    .streams = {sockets->second.get(), sockets->second.get(), pipe->second.get()}});
    if (!pid) return forward_error(pid);
    return std::make_unique<CommandAttempt>(loop, *pid, std::move(sockets->first), std::move(pipe->first),
                                            std::move(on_done));
  }

 private:
  void read_diagnostics() {
    std::array<char, kMaxDiagnosticBytes> buffer;
    const ssize_t size = ::read(error_pipe_.get(), buffer.data(), buffer.size());
    if (size == 0) error_watch_.reset();
    diagnostics_.append(buffer.data(), std::max<ssize_t>(size, 0));
    diagnostics_.erase(0, diagnostics_.size() - std::min(diagnostics_.size(), kMaxDiagnosticBytes));
  }

  // Reads single bytes, because the link's messages follow the line.
  void read_gateway_line() {
    char byte = 0;
    ssize_t size = 0;
    while ((size = ::read(socket_.get(), &byte, 1)) == 1 && byte != '\n') {
      if (line_.size() < kMaxDiagnosticBytes) line_ += byte;
    }
    if (size < 0 && errno == EAGAIN) return;
    if (size != 1) return finish_attempt(describe_exit());
    const std::string line = std::exchange(line_, {});
    if (!line.starts_with(kGatewayLinePrefix)) return;
    const std::string version = line.substr(kGatewayLinePrefix.size());
    if (version == get_gateway_version()) return finish_attempt({});
    finish_attempt(make_error(
        EPROTONOSUPPORT, "it has tgfs {} and this client has {}; set TGFS_REMOTE_TGFS to the same release",
        version, get_gateway_version()));
  }

  tl::unexpected<Error> describe_exit() {
    read_diagnostics();
    std::string message(trim_text(diagnostics_));
    std::erase(message, '\r');
    if (message.find("Permission denied") != std::string::npos ||
        message.find("Host key") != std::string::npos) {
      message += kRefusedLoginHint;
    } else if (message.find("not found") != std::string::npos ||
               message.find("not expected") != std::string::npos) {
      message += " (set TGFS_REMOTE_TGFS to the path of tgfs " TGFS_VERSION " on that host)";
    }
    return make_error(EHOSTUNREACH, "{}", message.empty() ? "the command exited without a message" : message);
  }

  void finish_attempt(const Status& status) {
    socket_watch_.reset();
    std::exchange(on_done_, nullptr)(status.map([this] { return Transport(std::move(socket_)); }));
  }

  pid_t pid_;
  FileDescriptor socket_;
  FileDescriptor error_pipe_;
  AttemptCallback on_done_;
  std::unique_ptr<DescriptorWatch> socket_watch_;
  std::unique_ptr<DescriptorWatch> error_watch_;
  std::string line_;
  std::string diagnostics_;
};

class TlsAttempt final : public ConnectionAttempt {
 public:
  // The tunnel has its own timeout.
  TlsAttempt(EventLoop& loop, TlsNegotiation negotiation, std::function<void(Result<TlsStream>)> on_done)
      : handshake_(loop, std::move(negotiation), kReconnectTimeout, std::move(on_done)) {}

 private:
  Handshake handshake_;
};

Result<Endpoint> create_guest_endpoint(const Credential& credential) {
  const Result<SocketAddress> address = resolve_address(credential.address);
  if (!address) return forward_error(address);
  auto context = TlsContext::create(credential.secret, kGuestProtocolName);
  if (!context) return forward_error(context);
  const auto explain_error = [credential, is_loopback = address->is_loopback()](Error error) {
    if (error.code != ECONNREFUSED && error.code != EKEYREJECTED) return error;
    return Error{
        EKEYREJECTED,
        fmt::format("the credential for the job '{}' (valid until {}) is refused: it has expired or was "
                    "revoked, or its session has ended{}",
                    credential.job, credential.expiry,
                    is_loopback ? ". On another host, it needs `tgfs share --listen`" : "")};
  };
  const auto dial = [address = *address, context = std::shared_ptr(std::move(*context)), explain_error](
                        EventLoop& loop, const AttemptCallback& on_done) -> AttemptResult {
    Result<FileDescriptor> socket = start_connection(address, SocketAddress()).map_error(explain_error);
    if (!socket) return forward_error(socket);
    return std::make_unique<TlsAttempt>(loop, TlsNegotiation(*context, std::move(*socket), TlsSide::kClient),
                                        [on_done, explain_error](Result<TlsStream> stream) {
                                          if (!stream)
                                            return on_done(tl::unexpected(explain_error(stream.error())));
                                          on_done(Transport(std::move(*stream)));
                                        });
  };
  return Endpoint{credential.address, dial};
}

}  // namespace

std::string get_gateway_version() { return fmt::format("{}/{}", TGFS_VERSION, client_protocol::kVersion); }

// The user's master connection serves the first login, and each one that follows a failed direct login.
Endpoint create_command_endpoint(const GatewayCommand& command) {
  const auto dial = [command, may_use_master = std::make_shared<bool>(true)](EventLoop& loop,
                                                                             const AttemptCallback& on_done) {
    const bool is_direct = !std::exchange(*may_use_master, false) && !command.direct_arguments.empty();
    return CommandAttempt::start(is_direct ? command.direct_arguments : command.arguments, loop,
                                 [may_use_master, is_direct, on_done](Result<Transport> transport) {
                                   *may_use_master = !transport && is_direct;
                                   on_done(std::move(transport));
                                 });
  };
  return {command.host, dial};
}

Result<std::vector<Endpoint>> list_endpoints(const std::string& session) {
  if (session.starts_with('/')) {
    return load_credential(session).and_then(create_guest_endpoint).map([](Endpoint endpoint) {
      return std::vector{std::move(endpoint)};
    });
  }
  const auto commands = parse_session_address(session, fmt::format("{:016x}", generate_id()));
  if (!commands) return forward_error(commands);
  std::vector<Endpoint> endpoints;
  std::ranges::transform(*commands, std::back_inserter(endpoints), create_command_endpoint);
  return endpoints;
}

}  // namespace tgfs::remote
