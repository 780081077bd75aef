#include "runtime/transport/probe_system.h"

#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

HostProber::ProbeSocket start_probe(const SocketAddress& own_address, const SocketAddress& peer) {
  auto result = start_host_probe(peer, own_address);
  if (!result) return nullptr;
  return [socket = std::make_shared<FileDescriptor>(std::move(*result))]() -> std::optional<Duration> {
    if (!has_host_responded(socket->get())) return std::nullopt;
    return get_tcp_status(socket->get()).round_trip_time;
  };
}

}  // namespace

HostProber::System create_probe_system(EventLoop& loop, const SocketAddress& own_address,
                                       HostProber::ReferenceSource list_references) {
  return {.get_time = [] { return Clock::now(); },
          .create_timer = std::bind_front(&EventLoop::create_timer, &loop),
          .start_probe = std::bind_front(start_probe, own_address),
          .list_references = std::move(list_references)};
}

}  // namespace tgfs
