// Two hosts with a supervisor each, whose child is a front end or a standby, as in tgfsd.
#pragma once

#include <array>

#include "protocol/standby/replicator.h"
#include "protocol/standby/standby.h"
#include "simulator/cluster.h"
#include "vfs/namespace/file_system.h"

namespace tgfs::simulation {

// One start of a front end or a standby.
struct Incumbent {
  DaemonProcess process;
  FrontEnd* front_end = nullptr;      // Null for a standby. Valid while `process` is alive.
  FileSystem* file_system = nullptr;  // Likewise.
  Standby* standby = nullptr;         // Null for a front end.
  uint64_t term = 0;
  bool has_exited = false;

  bool is_serving() const {
    return front_end != nullptr && process.is_running() && !has_exited &&
           !front_end->get_replicator().may_lack_journal() && !front_end->get_replicator().has_stepped_down();
  }
};

// What a host has of its session directory after a reboot.
enum class DirectoryState : uint8_t { kCurrent, kOld, kEmpty };

// Side 0 replaces the front end of `cluster`, which must not start its own.
class FrontEndPair {
 public:
  // With `shares_machines`, each side has the host address of the cluster's machine with its index.
  FrontEndPair(Scheduler& scheduler, Cluster& cluster, bool shares_machines = false);

  HostIndex get_host(size_t side) const { return side == 0 ? kFrontEndHost : cluster_.get_host_count(); }
  Incumbent& get_incumbent(size_t side) { return *sides_.at(side).incumbent; }
  // Returns null unless one side is a front end and the other its standby, which can take over.
  Incumbent* find_protected_primary();

  // Whether both sides were started as standbys and have had no primary since, which needs an operator.
  bool has_only_new_standbys() const;

  // The supervisor starts a successor.
  void crash_process(size_t side);
  // The host loses its power, and its journal. It starts again after `duration`. Without a roster, side 0
  // starts as a front end only with kEmpty, and side 1 never.
  void reboot_host(size_t side, Duration duration, DirectoryState directory = DirectoryState::kCurrent);
  // The present directories become those of DirectoryState::kOld.
  void copy_directories();
  // No save of the roster or the epoch succeeds for `duration`.
  void fill_disk(size_t side, Duration duration) {
    sides_.at(side).full_disk_end = scheduler_.get_time() + duration;
  }

 private:
  struct Side {
    std::string address;
    std::string roster;
    uint64_t epoch = 0;
    std::shared_ptr<StateJournal> journal = std::make_shared<MemoryJournal>();
    bool is_standby = false;
    Cluster::SessionDirectory old_directory;
    TimePoint full_disk_end;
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
