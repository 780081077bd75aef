// The ways in which a tunnel reaches a gateway.
#pragma once

#include <functional>
#include <memory>

#include "tgfs/remote/address.h"
#include "tgfs/remote/link.h"

namespace tgfs::remote {

// The line with which `tgfs gateway` starts its output, after whatever the login shell has printed.
inline constexpr std::string_view kGatewayLinePrefix = "tgfs-gateway ";
std::string get_gateway_version();

// Destruction cancels the attempt, or else ends the program through which its transport leads.
class ConnectionAttempt {
 public:
  virtual ~ConnectionAttempt() = default;
};

// `on_done` runs once, from the event loop, and may destroy the attempt. ECONNREFUSED and EKEYREJECTED mean
// that the session or the credential has ended.
using Dialer = std::function<Result<std::unique_ptr<ConnectionAttempt>>(
    EventLoop& loop, std::function<void(Result<Transport>)> on_done)>;

struct Endpoint {
  std::string name;  // For messages.
  Dialer dial;
};

Endpoint create_command_endpoint(const GatewayCommand& command);

// Takes an address (address.h) or the path of a credential.
Result<std::vector<Endpoint>> list_endpoints(const std::string& session);

}  // namespace tgfs::remote
