// Two hosts with a supervisor each, whose child is a front end or a standby, as in tgfsd.
#pragma once

#include <array>

#include "protocol/standby/replicator.h"
#include "protocol/standby/standby.h"
#include "simulator/cluster.h"

namespace tgfs::simulation {

// One start of a front end or a standby.
struct Incumbent {
  DaemonProcess process;
  FrontEnd* front_end = nullptr;  // Null for a standby. Valid while `process` is alive.
  uint64_t term = 0;
  bool has_exited = false;

  bool is_serving() const {
    return front_end != nullptr && process.is_running() && !has_exited &&
           !front_end->get_replicator().is_awaiting_standby();
  }
};

// Side 0 replaces the front end of `cluster`, which must not start its own.
class FrontEndPair {
 public:
  FrontEndPair(Scheduler& scheduler, Cluster& cluster);

  HostIndex get_host(size_t side) const { return side == 0 ? kFrontEndHost : cluster_.get_host_count(); }
  Incumbent& get_incumbent(size_t side) { return *sides_.at(side).incumbent; }
  // Returns null unless one side is a front end and the other its standby, which can take over.
  Incumbent* find_protected_primary();

  // The supervisor starts a successor.
  void crash_process(size_t side);
  // The host loses its power, and its journal. It starts again after `duration`.
  void reboot_host(size_t side, Duration duration);

 private:
  struct Side {
    std::string address;
    std::string roster;
    uint64_t epoch = 0;
    std::shared_ptr<StateJournal> journal = std::make_shared<MemoryJournal>();
    bool is_standby = false;
    bool has_rebooted = false;  // Since the latest start of a process.
    std::optional<ContactReport> successor;
    Incumbent* incumbent = nullptr;
  };

  void start_incumbent(size_t side);
  std::unique_ptr<StateMachine> create_primary(Side& side, DaemonConfig config);
  std::unique_ptr<StateMachine> create_standby(Side& side, DaemonConfig config);

  Scheduler& scheduler_;
  Cluster& cluster_;
  std::array<Side, 2> sides_{{{.address = "front-end:1"}, {.address = "standby:1", .is_standby = true}}};
  std::deque<Incumbent> incumbents_;
};

}  // namespace tgfs::simulation
