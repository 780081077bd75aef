// Tells a lost host from a network that loses packets.
#pragma once

#include <map>
#include <string>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {

// A connection retransmits only a few times in a second, so its failures are weak evidence. Each probe is an
// independent SYN. It sends no data, so the peer's daemon never accepts it.
class HostProber {
 public:
  // Returns whether a probe of `address` has recently succeeded. Repeated calls send the probes.
  bool has_answered(const std::string& address, const SocketAddress& own_address, TimePoint now);
  // Closes the probes that nobody has asked about lately. Returns whether any are left.
  bool remove_unused_probes(TimePoint now);

 private:
  struct Probe {
    FileDescriptor socket;
    TimePoint use_time;
    TimePoint next_send_time;
    TimePoint answer_expiry;
  };

  std::map<std::string, Probe> probes_;  // By address.
};

}  // namespace tgfs
