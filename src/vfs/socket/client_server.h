// The front end's Unix socket, which serves the client library, the mount and the administration client.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/common/file_descriptor.h"
#include "protocol/front_end/group_service.h"
#include "runtime/transport/event_loop.h"
#include "vfs/namespace/file_system.h"

namespace tgfs {

// The listening socket, which a supervisor keeps for all its front ends. Destroying it removes its path.
class ClientListener {
 public:
  // Replaces a stale socket: the caller holds the session's lock. The directory may have any length.
  static Result<std::unique_ptr<ClientListener>> create(const std::string& socket_path);
  ClientListener(std::string socket_path, FileDescriptor socket);
  ClientListener(const ClientListener&) = delete;
  ClientListener& operator=(const ClientListener&) = delete;
  ~ClientListener();

  int get_descriptor() const { return socket_.get(); }

 private:
  std::string socket_path_;
  FileDescriptor socket_file_;
  FileDescriptor socket_;
};

// Destroying the server closes every connection, which is what `tgfs down` waits for.
class ClientServer {
 public:
  virtual ~ClientServer() = default;

  // While this is false, new connections wait in the listener's backlog.
  virtual void set_accepting(bool is_accepting) = 0;
  // Returns the client's end of a new connection, for a client on another host. Empty on failure.
  virtual FileDescriptor connect_remote_client() = 0;
};

// `on_shut_down` runs after SessionService::shut_down has finished for a client; it should end the event
// loop, and must not destroy the server. The references outlive the server.
std::unique_ptr<ClientServer> create_client_server(EventLoop& loop, FileSystem& file_system,
                                                   SessionService& session, const ClientListener& listener,
                                                   std::function<void()> on_shut_down);

}  // namespace tgfs
