#include "tgfs/remote/commands.h"

#include <csignal>
#include <thread>

#include "base/common/child_process.h"
#include "runtime/client_protocol/unix_socket.h"
#include "runtime/session_connector/session_connector.h"
#include "tgfs/remote/dialer.h"
#include "tgfs/remote/gateway.h"
#include "tgfs/remote/tunnel.h"

namespace tgfs::remote {
namespace {

Result<ExitStatus> run_tunnel_command(const CommandContext& context) {
  const Result<pid_t> pid = fork_child({});
  if (!pid) return forward_error(pid);
  std::signal(SIGPIPE, SIG_IGN);
  if (*pid != 0) return ExitStatus::kComplete;
  // The tunnel then ends as at its client's exit, so the gateway releases the client's files.
  for (const int signal_number : {SIGTERM, SIGHUP, SIGINT})
    std::signal(signal_number, [](int /*number*/) { ::shutdown(STDIN_FILENO, SHUT_RD); });
  run_tunnel(resolve_session_path(context.session_directory), STDIN_FILENO);
  return ExitStatus::kComplete;
}

[[noreturn]] void serve_tunnel(const SessionDirectory& session, const std::string& path, int listener) {
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  const auto check_validity = [&path]() -> Status {
    if (::access(path.c_str(), F_OK) == 0) return {};
    return make_error(ECONNREFUSED, "the session has ended");
  };
  Gateway gateway(*loop, {.socket_path = session.get_socket_path(),
                          .check_validity = check_validity,
                          .ends_with_last_tunnel = true});
  const auto watch = loop->watch_descriptor(listener, [&](bool, bool) {
    if (FileDescriptor socket{::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)})
      gateway.add_link(std::move(socket));
  });
  loop->run();
  ::unlink(path.c_str());
  ::_exit(EXIT_SUCCESS);
}

// Connects to the gateway `name`, which outlives this process, and starts it if necessary.
Result<FileDescriptor> connect_to_gateway(const std::string& session_directory, const std::string& name) {
  const Result<SessionDirectory> session = SessionDirectory::open(session_directory);
  if (!session && session.error().code != ENOENT) return forward_error(session);
  // The connector has the error for a directory without a session.
  auto probe =
      create_session_connector(session_directory).and_then([](const auto& connect) { return connect(); });
  if (!probe) return probe;
  probe->reset();
  const Result<std::string> directory = session.and_then(create_gateway_directory);
  if (!directory) return forward_error(directory);
  const std::string path = fmt::format("{}/{}.socket", *directory, name);
  if (Result<FileDescriptor> socket = client_protocol::connect_to_socket(path)) return socket;
  const Result<FileDescriptor> listener = client_protocol::listen_on_socket(path);
  const Result<pid_t> pid = listener ? fork_child({.has_own_session = true}) : forward_error(listener);
  if (!pid) return forward_error(pid);
  if (*pid == 0) {
    detach_process({listener->get()});
    serve_tunnel(*session, path, listener->get());
  }
  return client_protocol::connect_to_socket(path);
}

void copy_bytes(int source, int destination) {
  std::vector<char> buffer(kMaxChunkBytes);
  for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(::read(source, buffer.data(), buffer.size()))) > 0;) {
    if (std::string_view bytes(buffer.data(), size); !write_all(destination, bytes)) return;
  }
}

Result<ExitStatus> run_gateway_command(const CommandContext& context, const std::string& name) {
  const Result<FileDescriptor> socket = connect_to_gateway(context.session_directory, name);
  const Status status = write_output(fmt::format("\n{}{}\n{}", kGatewayLinePrefix, get_gateway_version(),
                                                 socket ? "" : encode_link_frame(Shutdown{socket.error()})));
  if (!status || !socket) return ExitStatus::kError;
  std::signal(SIGPIPE, SIG_IGN);
  ::fcntl(socket->get(), F_SETFL, 0);
  const std::thread input_thread([descriptor = socket->get()] {
    copy_bytes(STDIN_FILENO, descriptor);
    ::shutdown(descriptor, SHUT_WR);
  });
  copy_bytes(socket->get(), STDOUT_FILENO);
  ::_exit(EXIT_SUCCESS);  // The thread may wait for input forever.
}

}  // namespace
}  // namespace tgfs::remote

void tgfs::add_remote_commands(CommandLine& command_line) {
  command_line
      .add_command("tunnel", "Carries a client's streams to a remote session.", remote::run_tunnel_command)
      .group("");
  const auto name = std::make_shared<std::string>();
  command_line
      .add_command(
          "gateway", "Connects standard input and output to the session, for a tunnel.",
          [name](const CommandContext& context) { return remote::run_gateway_command(context, *name); })
      .group("")
      ->add_option("--name", *name, "Identifies the tunnel.")
      ->required();
}
