// Fetches the contents that a read's states name by digest, within `max_bytes` and a window of bytes in
// transit.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "filter/filter.h"
#include "protocol/front_end/merged_admission.h"
#include "protocol/front_end/read_resources.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

class ContentFetcher {
 public:
  struct Parameters {
    uint64_t operation_number = 0;
    Deadlines deadlines;
    uint64_t max_bytes = 0;
    Format format = Format::kText;
    bool is_file_range = false;  // The parts of a large file would only evict the cache's stacks.
  };

  // `on_progress` runs after each batch, and may destroy the fetcher.
  ContentFetcher(Coordinator& coordinator, ReadResources& resources, Collector& collector,
                 const Parameters& parameters, std::function<void()> on_progress);
  ContentFetcher(const ContentFetcher&) = delete;
  ContentFetcher& operator=(const ContentFetcher&) = delete;

  // Queues the collector's new contents. If they exceed `max_bytes`, then with `may_omit` those with
  // the fewest members are omitted, and without it all wait for a later call.
  void admit_new_contents(bool may_omit);
  // For a collector that merges its contents, queues those for which the latest batches have made room.
  // Returns false for any other.
  bool admit_further_contents();
  // Starts to fetch the queued contents.
  void send_batches();
  uint64_t get_admitted_bytes() const {
    return merging_ ? merging_->count_held_bytes() : admitted_byte_count_;
  }
  uint64_t get_max_content_bytes() const { return max_content_bytes_; }
  // Returns whether every content has arrived or has no holder left.
  bool is_idle() const { return missing_content_count_ == 0 || batches_.empty(); }
  // Unless it has, it uses the collector only within a call.
  bool has_batches() const { return !batches_.empty(); }
  // Must precede destruction while the coordinator lives.
  void cancel_batches();

 private:
  // A content of several parts, of which some have arrived.
  struct Download {
    std::string bytes;
    RangeSet received;
  };

  struct Part {
    NodeId node = kNoNode;  // The holder to ask, or that was asked.
    uint32_t slot_index = 0;
    uint32_t offset = 0;
  };

  struct Batch {
    GatherId exchange = 0;
    Coordinator::TimerId hedge_timer;
    std::vector<Part> parts;
    uint32_t byte_count = 0;
    uint32_t window_bytes = 0;  // 0 once the batch is hedged.
    TimePoint send_time;
    std::vector<Part> hedged_parts;
  };

  void select_contents();
  void admit_content(uint32_t slot_index);
  bool is_needed(const Part& part) const;
  void send_batch(std::vector<Part> parts, uint32_t byte_count);
  bool has_window_space() const;
  RangeSet find_late_holders() const;
  void leave_window(Batch& batch);
  void adapt_window(const Batch& batch);
  Status store_parts(std::string_view state);
  // `owner`, unless it is null, keeps `part.bytes` valid.
  void store_part(const ContentPart& part, const std::shared_ptr<const void>& owner);
  // Returns the whole content if `part` completes it.
  std::optional<Bytes> assemble_content(const ContentPart& part, uint32_t content_size);
  // Asks other holders for those of `parts` that have not arrived.
  void retry_parts(std::vector<Part> parts);
  void report_progress();

  Coordinator& coordinator_;
  ReadResources& resources_;
  Collector& collector_;
  Parameters parameters_;
  std::function<void()> on_progress_;
  std::optional<MergedAdmission> merging_;  // If set, replaces `select_contents`.
  uint64_t admitted_byte_count_ = 0;
  uint64_t max_content_bytes_ = 0;
  uint64_t window_bytes_ = 0;
  uint64_t transit_bytes_ = 0;  // Unlike `window_bytes_`, includes the hedged batches.
  uint64_t max_transit_bytes_;
  std::optional<Duration> min_batch_duration_;
  uint32_t decided_slot_count_ = 0;
  uint32_t missing_content_count_ = 0;  // Of those admitted.
  uint32_t counted_slot_count_ = 0;
  uint64_t total_byte_count_ = 0;                     // Of those slots.
  std::unordered_map<uint32_t, Download> downloads_;  // By slot index.
  std::deque<Part> queue_;
  std::vector<Part> unassigned_parts_;  // A later state may name another holder for these.
  std::map<uint64_t, Batch> batches_;
  uint64_t next_batch_id_ = 0;
  RangeSet excluded_nodes_;
};

}  // namespace tgfs
