// The transport's HostProber on the simulated network.
#pragma once

#include <map>

#include "runtime/transport/host_prober.h"
#include "simulator/network.h"

namespace tgfs::simulation {

// Outlives the scheduler's events.
class SimulatedProber {
 public:
  SimulatedProber(Scheduler& scheduler, Network& network, DaemonProcess& process);

  // As Environment::get_host_silence, for a link that has been silent for `link_silence`.
  Duration confirm_silence(const Socket& socket, Duration link_silence, bool is_connecting);
  // For a message on a link whose output has been acknowledged.
  void record_message(const Socket& socket);

 private:
  SocketAddress get_address(HostIndex host);
  HostProber::ProbeSocket start_probe(const SocketAddress& peer);
  std::vector<HostProber::Reference> list_references();

  Scheduler& scheduler_;
  Network& network_;
  DaemonProcess& process_;
  std::map<std::string, HostIndex> hosts_by_address_;
  HostProber prober_;
};

}  // namespace tgfs::simulation
