// Bounds the reads, opens and lookups in flight by the number of nodes that they ask. Further ones wait, and
// their clients take turns. Writes are never admitted here. See journal/admission.md.
#pragma once

#include <array>
#include <map>

#include "protocol/front_end/fair_queue.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/front_end/shared_trips.h"

namespace tgfs {

struct AdmissionRequest {
  uint64_t client_id = 0;
  TimePoint call_time;
  Duration timeout{};
  bool is_metadata = false;  // A lookup or `status`, which never waits for the reads of other files.
  RangeSet targets;
  Duration healthy_trip_duration{};  // As in SharedCall.

  SharedCall make_shared_call(const Digest& key) const {
    return {key, call_time, timeout, healthy_trip_duration};
  }
};

class AdmissionControl {
 public:
  using Ticket = uint64_t;

  AdmissionControl(Coordinator& coordinator, const LoadLimits& limits)
      : coordinator_(coordinator), limits_(limits) {}

  // Each lane has its own window and queue, so small operations pass large ones.
  size_t select_lane(const AdmissionRequest& request) const;
  bool has_waiting_request(size_t lane) const { return !lanes_.at(lane).queue.empty(); }

  // Returns a running ticket if `request` need not wait.
  std::optional<Ticket> try_admit(const AdmissionRequest& request);
  // Returns a waiting ticket, and runs `on_admit` later, from a timer. After two thirds of the timeout, that
  // gets EBUSY, which also releases the ticket.
  Ticket enqueue_request(AdmissionRequest request, Callback<Ticket> on_admit);
  // Either of the two.
  void admit_request(AdmissionRequest request, Callback<Ticket> on_admit);
  // Makes the operation of the running ticket serve a waiting one, whose callback then never runs.
  void merge_ticket(Ticket running, Ticket waiting);
  void release_ticket(Ticket running);

  Counters get_counters() const;

 private:
  struct Lane {
    FairQueue queue;
    uint64_t running_cost = 0;
    bool has_start_timer = false;
  };

  struct WaitingRequest {
    size_t lane = 0;
    RangeSet targets;
    Callback<Ticket> on_admit;
    FairQueue::Position position;
    Coordinator::TimerId refusal_timer;
  };

  struct RunningOperation {
    size_t lane = 0;
    RangeSet targets;
    uint64_t cost = 0;
    Coordinator::TimerId probe_timer;
    std::optional<GatherId> probe;
  };

  bool has_space(size_t lane, const RangeSet& targets) const;
  void add_running(Ticket ticket, size_t lane, RangeSet targets);
  WaitingRequest take_waiting(Ticket ticket);
  void schedule_start(size_t lane);
  void start_first_waiting(size_t lane);
  void schedule_probe(Ticket ticket, Duration delay);

  Coordinator& coordinator_;
  LoadLimits limits_;
  std::array<Lane, 4> lanes_;
  std::map<Ticket, WaitingRequest> waiting_;
  std::map<Ticket, RunningOperation> running_;
  Ticket next_ticket_ = 1;
  uint64_t delayed_count_ = 0;
  uint64_t merged_count_ = 0;
  uint64_t refused_count_ = 0;
};

}  // namespace tgfs
