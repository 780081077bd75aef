// The daemons' Environment: links over TLS, the monotonic clock and worker threads.
#pragma once

#include <functional>
#include <memory>

#include "base/common/environment.h"
#include "runtime/transport/acceptor.h"
#include "runtime/transport/link.h"
#include "runtime/transport/socket_address.h"
#include "runtime/transport/worker_pool.h"

namespace tgfs {

struct TransportConfig {
  SocketAddress listen_address;
  HandshakeConfig handshake;
  WorkerPoolLimits worker_limits;
  LinkConfig link;
  // How long request_exit waits for the peers to take the remaining messages.
  Duration exit_timeout = std::chrono::seconds(1);
  // Optional. Called when a link from open_link is authenticated or cannot be, possibly inside open_link.
  std::function<void(const Status&)> on_connect_result;
};

class TlsEnvironment : public Environment {
 public:
  // Has the port that the kernel chose for port 0.
  virtual SocketAddress get_listen_address() const = 0;
  // Starts to drive `machine` from the event loop. `on_exit` gets the status of the first request_exit, after
  // which `machine` gets no more calls.
  virtual void start(StateMachine& machine, std::function<void(Status)> on_exit) = 0;
  virtual bool is_exiting() const = 0;
};

// Starts to listen, and makes the process ignore SIGPIPE. `loop` and `tls_context` outlive the environment.
Result<std::unique_ptr<TlsEnvironment>> create_tls_environment(EventLoop& loop, const TlsContext& tls_context,
                                                               TransportConfig config);

}  // namespace tgfs
