// Connects the streams of tunnels to the front end's socket, and keeps them while a tunnel has no link. A
// gateway is a process of its own, which serves one tunnel of the session's user or one credential.
#pragma once

#include <list>

#include "runtime/session/session_directory.h"
#include "tgfs/remote/client_proxy.h"
#include "tgfs/remote/request_policy.h"
#include "tgfs/remote/stream_set.h"

namespace tgfs::remote {

struct GatewayConfig {
  std::string socket_path;  // Of the front end.
  // Returns the policy of a new stream, or null.
  PolicyFactory create_policy = [](const ClientEvictor& /*evict_client*/) { return nullptr; };
  // Runs before each input of a link, and periodically. An error ends the gateway, and goes to the clients.
  std::function<Status()> check_validity = [] { return Status(); };
  size_t max_stream_count = SIZE_MAX;  // Also limits the links and the tunnels.
  bool ends_with_last_tunnel = false;
};

// Stops `loop` at its end.
class Gateway {
 public:
  Gateway(EventLoop& loop, GatewayConfig config);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;

  void add_link(Transport transport);

 private:
  struct TunnelEntry {
    std::unique_ptr<StreamSet> streams;
    StreamId last_stream_id = 0;
    std::shared_ptr<TunnelClients> clients;
    TimePoint contact_time;
  };

  struct LinkEntry {
    std::unique_ptr<Link> link;
    uint64_t tunnel_id = 0;  // 0 before its first message.
  };

  void handle_message(LinkEntry& entry, const LinkMessage& message);
  void attach_tunnel(LinkEntry& entry, const TunnelStatus& status);
  Status start_stream(uint64_t tunnel_id, StreamId id);
  // Removes the tunnels without a link, oldest first, until one more stream and tunnel fit.
  Status make_room(uint64_t kept_tunnel_id);
  bool evict_tunnel();  // See ClientEvictor.
  void remove_link(const LinkEntry& entry);
  void remove_tunnel(LinkEntry& entry);
  bool end_if_invalid();
  void send_heartbeats();

  EventLoop& loop_;
  const GatewayConfig config_;
  const uint64_t id_ = generate_id();
  const TimePoint start_time_ = Clock::now();
  std::list<LinkEntry> links_;
  std::map<uint64_t, TunnelEntry> tunnels_;
  std::unique_ptr<Timer> timer_;
};

// Creates the directory of the gateways' sockets and records, which ends with the session. Returns its path.
Result<std::string> create_gateway_directory(const SessionDirectory& session);

// Makes a forked child independent of its caller. It keeps `kept_descriptors`, and has /dev/null as its
// standard streams.
void detach_process(std::initializer_list<int> kept_descriptors);

}  // namespace tgfs::remote
