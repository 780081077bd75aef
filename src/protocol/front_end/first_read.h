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

// A pending operation, which some of the group's nodes have answered already.
struct FirstRead {
  FirstReadRequest request;
  TimePoint node_deadline;  // The earliest of any node.
  uint64_t epoch = 0;
  // The count of writes at the start of the open. Empty if the caller has asked for a read at the open.
  std::optional<uint64_t> write_count;
  std::vector<PartialResult> results;
  std::unique_ptr<MemoryReservation> memory;  // Counts `results`.
  ContentCache& cache;
  bool is_cold = false;  // The cache probably lacks the contents.
  bool is_beyond_budget = false;

  FirstReadRequest make_request(uint64_t target_count) const;
  void add_result(FirstReadResult result);
  std::vector<PartialResult> take_results();
};

class FirstReads {
 public:
  FirstReads(Coordinator& coordinator, ReadResources& resources)
      : coordinator_(coordinator), resources_(resources) {}

  // Returns null if an open of `path` carries no read. The caller passes any other result to `store_read` or
  // `discard_read`.
  std::shared_ptr<FirstRead> begin_read(const Path& path, OpenMode mode);
  void store_read(GroupHandle handle, std::shared_ptr<FirstRead> read, const Membership& membership,
                  Duration timeout);
  void discard_read(const std::shared_ptr<FirstRead>& read);
  // Returns the stored read of `handle` if it can stand for `operation`. Its receiver ends the operation.
  std::shared_ptr<FirstRead> take_read(GroupHandle handle, const ReadOperation& operation);
  void discard_stored_read(GroupHandle handle) { discard_read(remove_read(handle)); }

  void record_write_start();
  void record_write_end() { --pending_write_count_; }

 private:
  struct StoredRead {
    std::shared_ptr<FirstRead> read;
    Coordinator::TimerId expiry_timer;
  };

  // Returns whether this is the first read of `path` with its filter.
  bool record_path(const Path& path);
  std::shared_ptr<FirstRead> remove_read(GroupHandle handle);

  Coordinator& coordinator_;
  ReadResources& resources_;
  std::unordered_set<Digest, DigestHash> read_paths_;
  std::map<GroupHandle, StoredRead> stored_reads_;
  uint64_t write_count_ = 0;
  uint64_t pending_write_count_ = 0;
};

}  // namespace tgfs
