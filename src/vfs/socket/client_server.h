// The front end's Unix socket, which serves the client library and the administration client.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/front_end/group_service.h"
#include "runtime/transport/event_loop.h"
#include "vfs/namespace/file_system.h"

namespace tgfs {

// Destroying the server removes the socket and closes every connection, which is what `tgfs down` waits for.
class ClientServer {
 public:
  virtual ~ClientServer() = default;
};

// Listens on `socket_path`, whose directory may have any length, replacing a stale socket: the caller holds
// the session's lock. `on_shut_down` runs after SessionService::shut_down has finished for a client; it
// should end the event loop, and must not destroy the server. The references outlive the server.
Result<std::unique_ptr<ClientServer>> create_client_server(EventLoop& loop, FileSystem& file_system,
                                                           SessionService& session,
                                                           const std::string& socket_path,
                                                           std::function<void()> on_shut_down);

}  // namespace tgfs
