#include "protocol/roles/roles.h"

#include "protocol/node_server/node_server.h"
#include "protocol/overlay/relay.h"

namespace tgfs {

std::unique_ptr<StateMachine> create_relay(Environment& environment, DaemonConfig config) {
  return std::make_unique<Relay>(environment, std::move(config));
}

std::unique_ptr<StateMachine> create_node_server(Environment& environment, DaemonConfig config,
                                                 NodeConfig node_config) {
  return std::make_unique<NodeServer>(environment, std::move(config), std::move(node_config.root),
                                      std::move(node_config.end_stops));
}

}  // namespace tgfs
