// The part of a node server that a primary has chosen as a witness. It votes on a takeover, and keeps the
// journal while the standby lacks it. It is also the first to join a front end that has rebooted.
#pragma once

#include "base/common/memory_budget.h"
#include "protocol/overlay/replica.h"

namespace tgfs {

class Witness {
 public:
  Witness(Environment& environment, ReplicaId id, std::shared_ptr<MemoryBudget> budget)
      : environment_(environment),
        replica_(journal_, id),
        memory_(std::move(budget), MemoryUse::kLongLivedControl) {}

  void handle_frame(LinkId link, std::string_view bytes);
  // Any answer to the join ends the attempts. Returns whether `link` was the one of the join.
  bool handle_join_answer(LinkId link);
  void handle_link_closed(LinkId link);
  // Sends `join`, which is that of the daemon, to the address of a primary that has fallen silent.
  void send_join(const Join& join);
  TimePoint get_join_time() const { return join_time_; }

 private:
  void handle_probe(LinkId link, const replication::Probe& probe);
  void set_join_time(TimePoint time);
  void update_memory();
  void send_status(LinkId link);

  Environment& environment_;
  std::shared_ptr<MemoryJournal> journal_ = std::make_shared<MemoryJournal>();
  Replica replica_;
  MemoryReservation memory_;
  replication::Probe probe_;  // The latest of the highest epoch.
  LinkId primary_link_ = kNoLink;
  TimePoint contact_time_;
  LinkId join_link_ = kNoLink;
  TimePoint join_time_ = kNever;
};

}  // namespace tgfs
