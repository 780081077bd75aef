#include "tgfsd/forwarder_daemon.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "base/common/child_process.h"
#include "runtime/client_protocol/unix_socket.h"
#include "runtime/session_connector/tunnel_control.h"
#include "tgfsd/mount_daemon.h"
#include "tgfsd/session_end.h"

namespace tgfs {
namespace {

constexpr Duration kDeletionPollInterval = std::chrono::seconds(1);

struct Tunnel {
  pid_t pid = 0;
  FileDescriptor control;
};

// Returns when the tunnel has its first link.
Result<Tunnel> start_tunnel(const SessionDirectory& session) {
  Result<DescriptorPair> sockets = create_socket_pair(SOCK_SEQPACKET);
  if (!sockets) return forward_error(sockets);
  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error).replace_filename("tgfs");
  const FileDescriptor null_device(open("/dev/null", O_WRONLY | O_CLOEXEC));
  // The tunnel holds both ends of the socket, so that a crash of this process kills it. An orderly exit would
  // make the gateway close the clients' files.
  const Result<pid_t> pid =
      start_program({program, "forward", "--session=" + session.get_path()},
                    {.child = {.parent_death_signal = SIGKILL},
                     .streams = {sockets->second.get(), sockets->first.get(), null_device.get()}});
  if (!pid) return forward_error(pid);
  sockets->second.reset();
  return read_tunnel_state(sockets->first.get()).map([&] { return Tunnel{*pid, std::move(sockets->first)}; });
}

Status end_session_through_tunnel(const Tunnel& tunnel) {
  Result<DescriptorPair> sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  if (!sockets) return forward_error(sockets);
  return send_stream(tunnel.control.get(), sockets->second).and_then([&] {
    sockets->second.reset();
    return request_session_end(std::move(sockets->first));
  });
}

}  // namespace

Status run_forwarder(const DaemonOptions& options, Startup& startup, const Supervision* supervision) {
  const Result<SessionDirectory> session = SessionDirectory::open(options.session_directory);
  if (!session) return forward_error(session);
  const auto lock = session->acquire_lock();
  if (!lock) return forward_error(lock);
  Result<Tunnel> tunnel = start_tunnel(*session);
  if (!tunnel) return forward_error(tunnel);
  // As each front end does, so that a saved shutdown is outdated. A successor also starts on a full disk.
  const bool is_successor = supervision != nullptr && !supervision->restart_cause.empty();
  if (const Result<uint64_t> epoch = session->increment_epoch(); !epoch && !is_successor)
    return forward_error(epoch);
  const Result<FileDescriptor> signals = open_signal_descriptor();
  if (!signals) return forward_error(signals);
  const auto own_listener =
      supervision == nullptr ? ClientListener::create(session->get_socket_path()) : nullptr;
  if (!own_listener) return forward_error(own_listener);
  const int listener = (supervision != nullptr ? supervision->listener : **own_listener).get_descriptor();
  MountProcess mount;
  if (Status status = supervision == nullptr ? mount.start(options, *session) : Status(); !status)
    return status;

  const std::unique_ptr<EventLoop> loop = create_event_loop();
  const auto listener_watch = loop->watch_descriptor(listener, [&](bool, bool) {
    const FileDescriptor stream(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (stream && client_protocol::is_trusted_peer(stream.get()))
      std::ignore = send_stream(tunnel->control.get(), stream);
  });
  const auto signal_watch = loop->watch_descriptor(signals->get(), [&](bool, bool) {
    if (read_signal(*signals) != 0) loop->stop();
  });
  const auto control_watch = loop->watch_descriptor(tunnel->control.get(), [&](bool, bool) { loop->stop(); });
  std::unique_ptr<Timer> deletion_timer = loop->create_timer([&] {
    session->is_deleted() ? loop->stop() : deletion_timer->set_expiry(Clock::now() + kDeletionPollInterval);
  });
  deletion_timer->set_expiry(Clock::now());
  const auto heartbeat = supervision != nullptr ? start_heartbeat(*loop, *supervision) : nullptr;
  startup.report_ready(session->get_socket_path());
  loop->run();

  if (session->is_deleted()) {
    if (supervision != nullptr) supervision->activity.phase = FrontEndPhase::kExiting;
    Status status = end_session_through_tunnel(*tunnel);
    clear_ended_session(*session);
    return status;
  }
  shutdown(tunnel->control.get(), SHUT_RDWR);
  if (const int status = wait_for_child(tunnel->pid); WIFSIGNALED(status))
    return make_error(ECHILD, "the tunnel to the front end has ended with signal {}", WTERMSIG(status));
  if (supervision != nullptr) supervision->activity.phase = FrontEndPhase::kExiting;
  return {};
}

}  // namespace tgfs
