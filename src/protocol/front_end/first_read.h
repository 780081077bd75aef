// The read that travels with an open. Its results wait here for the group's first read call.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <unordered_set>
#include <vector>

#include "base/selectors/path.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/membership.h"
#include "protocol/front_end/read_resources.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

// Without `is_read_at_open`, a read call that comes later than this after the open's return reads afresh.
inline constexpr Duration kMaxFirstReadDelay = std::chrono::milliseconds(10);

// A pending operation, which some of the group's nodes have answered already. Opens that shared a trip share
// this read too: the first caller completes it, and the others get its report.
struct FirstRead {
  FirstReadRequest request;
  TimePoint node_deadline;  // The earliest of any node.
  uint64_t epoch = 0;
  // The count of writes at the start of the open. Empty if the caller has asked for a read at the open.
  std::optional<uint64_t> write_count;
  std::vector<PartialResult> results;
  std::unique_ptr<MemoryReservation> memory;  // Counts `results` and `collector`.
  ContentCache& cache;
  bool is_cold = false;  // The cache probably lacks the contents.
  bool is_beyond_budget = false;
  // A member's index is known only when the open has ended. Until then, `membership` has the offsets of the
  // previous open, and `collector` has all of `results` under them, or is null.
  std::shared_ptr<Membership> membership = std::make_shared<Membership>();
  std::shared_ptr<Filter> filter;
  std::unique_ptr<Collector> collector;

  size_t holder_count = 1;   // The open, and the handles that have it stored.
  bool has_started = false;  // A caller has taken it, and ends the operation.
  std::vector<Callback<Report>> waiting_callers;
  std::optional<Result<Report>> report;
  TimePoint report_expiry = kNever;

  FirstReadRequest make_request(uint64_t target_count) const;
  void add_result(FirstReadResult result);
  // Returns whether a handle has stored it, and no node's result is lacking.
  bool is_ready() const;
  std::vector<PartialResult> take_results();
  void publish_report(const Result<Report>& result, TimePoint now);
};

// Returns whether the members' files keep no state for each open, and a read has no effect on them, so that
// clients can share opens and reads.
bool is_shareable_path(const Path& path);

class FirstReads {
 public:
  FirstReads(Coordinator& coordinator, ReadResources& resources)
      : coordinator_(coordinator), resources_(resources) {}

  // Returns null if an open of `path` carries no read. The caller passes any other result to `discard_read`,
  // after `store_read` for each of its handles.
  std::shared_ptr<FirstRead> begin_read(const Path& path, OpenMode mode,
                                        const std::shared_ptr<Filter>& filter);
  // Moves the open's `membership` to the object that the collector of `read`, which may be null, refers to.
  std::shared_ptr<const Membership> share_membership(FirstRead* read, Membership membership);
  // `ended_write_count` is that at the call of the open, which can precede its trip.
  void store_read(GroupHandle handle, std::shared_ptr<FirstRead> read, const Membership& membership,
                  Duration timeout, uint64_t ended_write_count);
  void discard_read(const std::shared_ptr<FirstRead>& read);
  // Returns the stored read of `handle` if it can stand for `operation`. Unless it has started, the receiver
  // starts it.
  std::shared_ptr<FirstRead> take_read(GroupHandle handle, const ReadOperation& operation);
  // See GroupService::set_read_delay.
  void set_read_delay(GroupHandle handle, Duration delay);
  void discard_stored_read(GroupHandle handle) { discard_read(remove_read(handle)); }

  uint64_t get_ended_write_count() const { return write_count_ - pending_write_count_; }
  void record_write_start();
  void record_write_end() { --pending_write_count_; }

 private:
  struct StoredRead {
    std::shared_ptr<FirstRead> read;
    Coordinator::TimerId expiry_timer;
    TimePoint store_time;
    std::optional<Duration> read_delay;  // As the client has measured it.
  };

  // Returns whether this is the first read of `path` with its filter.
  bool record_path(const Path& path);
  // Under memory pressure, no sample is kept for a read call that is delayed on its way.
  void discard_overdue_reads();
  std::shared_ptr<FirstRead> remove_read(GroupHandle handle);

  Coordinator& coordinator_;
  ReadResources& resources_;
  std::unordered_set<Digest, DigestHash> read_paths_;
  std::map<GroupHandle, StoredRead> stored_reads_;
  std::vector<uint32_t> previous_offsets_{0};
  uint64_t write_count_ = 0;
  uint64_t pending_write_count_ = 0;
};

}  // namespace tgfs
