#include "client/admin_client.h"

#include "client/connection.h"

namespace tgfs {

Result<AdminClient> AdminClient::connect(const std::string& session_directory) {
  const auto connection = Connection::open(session_directory, /*should_reconnect=*/true);
  if (!connection) return forward_error(connection);
  return AdminClient(*connection, session_directory);
}

Result<std::vector<DaemonStatus>> AdminClient::get_topology(Duration timeout) {
  return connection_->send_request(client_protocol::TopologyRequest{}, timeout);
}

Result<Counters> AdminClient::get_counters(Duration timeout) {
  return connection_->send_request(client_protocol::CountersRequest{}, timeout);
}

Status AdminClient::remove_daemons(const std::string& names, Duration timeout) {
  const auto reply = connection_->send_request(client_protocol::RemoveDaemonsRequest{names}, timeout);
  if (!reply) return forward_error(reply);
  return {};
}

Result<ShutdownReport> AdminClient::shut_down(StopPolicy stop_policy, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto connection = Connection::open(session_directory_, /*should_reconnect=*/false);
  if (!connection) return forward_error(connection);
  Result<ShutdownReport> report =
      (*connection)->send_request(client_protocol::ShutDownRequest{stop_policy}, timeout);
  if (!report) return report;
  const Status status = (*connection)->wait_until_closed(deadline - Clock::now());
  if (!status) return forward_error(status);
  return report;
}

}  // namespace tgfs
