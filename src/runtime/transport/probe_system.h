// The sockets, timer and clock of a daemon's HostProber.
#pragma once

#include "runtime/transport/host_prober.h"

namespace tgfs {

HostProber::System create_probe_system(EventLoop& loop, const SocketAddress& own_address,
                                       HostProber::ReferenceSource list_references);

}  // namespace tgfs
