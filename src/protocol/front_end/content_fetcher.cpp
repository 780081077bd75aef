#include "protocol/front_end/content_fetcher.h"

#include <algorithm>

#include "protocol/overlay/content_parts.h"

namespace tgfs {
namespace {

// All reads together have about kWindowBytes in transit, which bounds each relay's memory and the time that a
// heartbeat or another read waits behind them. When the window is full, a read that has nothing in it may
// still send one batch of kPartBytes, so no read waits for another.
constexpr uint64_t kWindowBytes = 8 << 20;
constexpr uint32_t kBatchBytes = 1 << 20;
constexpr uint32_t kPartBytes = 128 << 10;
constexpr uint64_t kMinReadWindowBytes = uint64_t{2} * kPartBytes;
constexpr Duration kRoundTripPerMinWindow = std::chrono::milliseconds(100);
constexpr uint32_t kPartOverheadBytes = 32;
// The contents of later slots would only evict these from the cache. They bypass it, and so can share the
// buffer of their reply instead of having an allocation each.
constexpr uint32_t kMaxCachedSlotCount = 1 << 16;

uint32_t get_part_length(const ContentSlot& slot, uint32_t offset) {
  return std::min(kPartBytes, slot.size - offset);
}

// Nodes with nearby IDs share machines and racks, and so hang together. After several holders have failed,
// the next one is as far from them as possible. Each radius costs a pass over the contents.
void reassign_holders(Collector& collector, const RangeSet& excluded_nodes, const Roster& roster) {
  constexpr size_t kMaxSlotCount = 4096;
  constexpr uint64_t kRadiusDivisor = 4;
  const bool needs_distance = excluded_nodes.size() > 1 && collector.get_contents().size() <= kMaxSlotCount;
  for (uint64_t radius = needs_distance ? roster.get_nodes().size() / 2 : 0;; radius /= kRadiusDivisor) {
    RangeSet nodes;
    for (const Range& range : excluded_nodes.get_ranges())
      nodes.insert_range(range.begin - std::min(range.begin, radius), range.end + radius);
    collector.reassign_holders(nodes | roster.get_failed_daemons());
    if (radius == 0) return;
  }
}

}  // namespace

ContentFetcher::ContentFetcher(Coordinator& coordinator, ReadResources& resources, Collector& collector,
                               const Parameters& parameters, std::function<void()> on_progress)
    : coordinator_(coordinator),
      resources_(resources),
      collector_(collector),
      parameters_(parameters),
      on_progress_(std::move(on_progress)),
      max_transit_bytes_(kMinReadWindowBytes *
                         (1 + coordinator.get_max_round_trip_time() / kRoundTripPerMinWindow)) {
  if (ContentMerger* merger = collector.get_merger(parameters.format))
    merging_.emplace(collector, *merger, parameters.max_bytes);
}

void ContentFetcher::admit_new_contents(bool may_omit) {
  retry_parts(std::exchange(unassigned_parts_, {}));
  const std::span<ContentSlot> slots = collector_.get_contents();
  if (merging_) {
    decided_slot_count_ = static_cast<uint32_t>(slots.size());
    merging_->add_new_contents(may_omit);
    admit_further_contents();
    return;
  }
  for (; counted_slot_count_ < slots.size(); ++counted_slot_count_)
    total_byte_count_ += slots[counted_slot_count_].size;
  if (total_byte_count_ <= parameters_.max_bytes) {
    while (decided_slot_count_ < slots.size()) admit_content(decided_slot_count_++);
  } else if (may_omit) {
    // Later replies can still add members to a content, so an earlier choice could omit a large class.
    select_contents();
  }
}

bool ContentFetcher::admit_further_contents() {
  if (!merging_) return false;
  const std::span<ContentSlot> slots = collector_.get_contents();
  uint64_t queued_bytes = 0;
  for (const Part& part : queue_) queued_bytes += get_part_length(slots[part.slot_index], part.offset);
  while (queued_bytes < kWindowBytes / 2) {
    const std::optional<uint32_t> index = merging_->admit_next_content();
    if (!index) break;
    admit_content(*index);
    if (slots[*index].state == ContentState::kAvailable) {
      merging_->merge_content(*index);
    } else {
      queued_bytes += slots[*index].size;
    }
  }
  return true;
}

// Decides every content anew, so that the order of the replies has no effect.
void ContentFetcher::select_contents() {
  const std::span<ContentSlot> slots = collector_.get_contents();
  const uint32_t earlier_count = std::exchange(decided_slot_count_, static_cast<uint32_t>(slots.size()));
  // Invariant: `admitted_byte_count_` is at most `max_bytes`, and only admitted contents are fetched. Cached
  // contents count too, so the omitted members do not depend on the cache.
  admitted_byte_count_ = 0;
  for (const uint32_t index : sort_by_priority(slots)) {
    ContentSlot& slot = slots[index];
    const bool was_admitted = index < earlier_count && slot.state != ContentState::kOmitted;
    if (slot.size > parameters_.max_bytes - admitted_byte_count_) {
      if (was_admitted && slot.state == ContentState::kMissing) --missing_content_count_;
      if (!slot.is_inline) slot.bytes = {};
      downloads_.erase(index);
      slot.state = ContentState::kOmitted;
    } else if (was_admitted) {
      admitted_byte_count_ += slot.size;
    } else {
      slot.state = slot.bytes.view.empty() ? ContentState::kMissing : ContentState::kAvailable;
      admit_content(index);
    }
  }
}

void ContentFetcher::admit_content(uint32_t slot_index) {
  ContentSlot& slot = collector_.get_contents()[slot_index];
  admitted_byte_count_ += slot.size;
  max_content_bytes_ = std::max<uint64_t>(max_content_bytes_, slot.size);
  if (slot.state != ContentState::kMissing) return;
  const auto cached =
      slot_index < kMaxCachedSlotCount ? resources_.cache.find_content(slot.digest) : std::nullopt;
  if (cached || slot.size == 0) {
    slot.bytes = cached.value_or(Bytes{});
    slot.state = ContentState::kAvailable;
    return;
  }
  ++missing_content_count_;
  for (uint32_t offset = 0; offset < slot.size; offset += get_part_length(slot, offset)) {
    queue_.push_back({slot.holder, slot_index, offset});
  }
}

bool ContentFetcher::is_needed(const Part& part) const {
  if (collector_.get_contents()[part.slot_index].state != ContentState::kMissing) return false;
  const auto position = downloads_.find(part.slot_index);
  return position == downloads_.end() || !position->second.received.contains(part.offset);
}

bool ContentFetcher::has_window_space() const {
  return resources_.transit_bytes < kWindowBytes && transit_bytes_ < max_transit_bytes_;
}

RangeSet ContentFetcher::find_late_holders() const {
  RangeSet nodes;
  for (const auto& [id, batch] : batches_) {
    for (const Part& part : batch.hedged_parts) {
      if (part.node != kNoNode && is_needed(part)) nodes.insert(part.node);
    }
  }
  return nodes;
}

void ContentFetcher::send_batches() {
  while (!queue_.empty() && (has_window_space() || window_bytes_ == 0)) {
    const uint64_t batch_bytes =
        std::clamp<uint64_t>(has_window_space() ? max_transit_bytes_ / 4 : 0, kPartBytes, kBatchBytes);
    const RangeSet late_holders = find_late_holders();
    std::vector<Part> parts;
    uint32_t byte_count = 0;
    for (; !queue_.empty() && byte_count < batch_bytes; queue_.pop_front()) {
      Part part = queue_.front();
      // A hedged batch may have delivered the part while its retry was queued.
      if (!is_needed(part)) continue;
      const ContentSlot& slot = collector_.get_contents()[part.slot_index];
      if (slot.holder != kNoNode) {
        part.node = slot.holder;
      } else if (late_holders.contains(part.node)) {
        // The end of its late batch queues the part again. Until then, other holders get the window.
        unassigned_parts_.push_back({kNoNode, part.slot_index, part.offset});
        continue;
      }
      byte_count += get_part_length(slot, part.offset) + kPartOverheadBytes;
      parts.push_back(part);
    }
    if (!parts.empty()) send_batch(std::move(parts), byte_count);
  }
}

// Invariant: a batch is in the window of all reads until its exchange ends. A late batch may only be queued
// on a slow link, and a further one in its place would delay the heartbeats there without bound.
void ContentFetcher::leave_window(Batch& batch) {
  resources_.transit_bytes -= batch.byte_count;
  transit_bytes_ -= batch.byte_count;
  window_bytes_ -= std::exchange(batch.window_bytes, 0);
}

// A read's own window doubles in each round trip until its batches queue on a link, where the replies to
// other clients would wait behind them.
void ContentFetcher::adapt_window(const Batch& batch) {
  const Duration duration = coordinator_.get_time() - batch.send_time;
  // The smallest window causes no queue, so a slower batch then shows a more distant holder.
  if (max_transit_bytes_ == kMinReadWindowBytes) min_batch_duration_.reset();
  min_batch_duration_ = std::max(std::min(duration, min_batch_duration_.value_or(duration)),
                                 coordinator_.get_max_round_trip_time());
  if (duration <= *min_batch_duration_ + coordinator_.get_timing().hedge_delay) {
    max_transit_bytes_ = std::min(max_transit_bytes_ + batch.byte_count, kWindowBytes);
  } else {
    max_transit_bytes_ -= std::min<uint64_t>(batch.byte_count / 2, max_transit_bytes_ - kMinReadWindowBytes);
  }
}

void ContentFetcher::send_batch(std::vector<Part> parts, uint32_t byte_count) {
  resources_.transit_bytes += byte_count;
  transit_bytes_ += byte_count;
  window_bytes_ += byte_count;
  const uint64_t id = next_batch_id_++;
  Exchange exchange{.operation_number = parameters_.operation_number,
                    .body = FetchOperation{},
                    .deadlines = parameters_.deadlines};
  exchange.deadlines.node = exchange.deadlines.end;
  std::ranges::stable_sort(parts, {}, &Part::node);
  for (const Part& part : parts) {
    if (exchange.arguments.empty() || exchange.arguments.back().first != part.node) {
      exchange.arguments.emplace_back(part.node, "");
      exchange.targets.insert(part.node);
    }
    const ContentSlot& slot = collector_.get_contents()[part.slot_index];
    ByteWriter(exchange.arguments.back().second)
        .write(ContentRequest{part.slot_index, part.offset, get_part_length(slot, part.offset), slot.digest});
  }
  exchange.on_state = std::bind_front(&ContentFetcher::store_parts, this);
  exchange.on_done = [this, id](const Coverage& coverage) {
    Batch batch = std::move(batches_.extract(id).mapped());
    coordinator_.cancel_timer(batch.hedge_timer);
    leave_window(batch);
    if (coverage.unreachable.empty() && coverage.skipped.empty()) adapt_window(batch);
    // A holder that was only late may be asked again.
    if (!batch.hedged_parts.empty()) {
      RangeSet late_nodes = coverage.covered;
      for (const Part& part : batch.hedged_parts) {
        if (is_needed(part)) late_nodes = late_nodes - RangeSet::from_value(part.node);
      }
      excluded_nodes_ = excluded_nodes_ - late_nodes;
      batch.parts = std::exchange(unassigned_parts_, {});
    }
    retry_parts(std::move(batch.parts));
    report_progress();
  };
  // The exchange stays active, so the first holder's answer is used if it still comes first. The batch no
  // longer counts for this read, which can therefore go on even if a hung holder has filled the window.
  const auto hedge_batch = [this, id] {
    window_bytes_ -= std::exchange(batches_.at(id).window_bytes, 0);
    retry_parts(batches_.at(id).hedged_parts = std::exchange(batches_.at(id).parts, {}));
  };
  const Duration hedge_delay =
      std::min(coordinator_.get_timing().hedge_delay + min_batch_duration_.value_or(Duration{}),
               parameters_.deadlines.timeout / 4);
  batches_[id] = {coordinator_.start_exchange(std::move(exchange)),
                  coordinator_.start_timer(coordinator_.get_time() + hedge_delay, hedge_batch),
                  std::move(parts),
                  byte_count,
                  byte_count,
                  coordinator_.get_time()};
}

Status ContentFetcher::store_parts(std::string_view state) {
  // Only the contents of uncached slots keep pointing into the reply.
  const Bytes reply =
      decided_slot_count_ > kMaxCachedSlotCount ? make_bytes(std::string(state)) : Bytes{state};
  Status status = catch_decode_error([&]() -> Status {
    ContentPartReader reader(reply.view);
    while (const std::optional<ContentPart> part = reader.read_part())
      store_part(*part, reader.is_in_state() ? reply.owner : nullptr);
    return {};
  });
  report_progress();
  return status;
}

void ContentFetcher::store_part(const ContentPart& part, const std::shared_ptr<const void>& owner) {
  if (part.slot_index >= decided_slot_count_) throw DecodeError("part of a content that was not requested");
  ContentSlot& slot = collector_.get_contents()[part.slot_index];
  // A batch and its hedge can both deliver a content, which must decrement `missing_content_count_` once.
  if (slot.state != ContentState::kMissing) return;
  if (part.offset + part.bytes.size() > slot.size) throw DecodeError("part exceeds its content");
  const bool should_cache = part.slot_index < kMaxCachedSlotCount;
  auto content = !should_cache && owner && part.bytes.size() == slot.size ? Bytes{part.bytes, owner}
                                                                          : assemble_content(part, slot.size);
  if (!content) return;
  slot.bytes = std::move(*content);
  slot.state = ContentState::kAvailable;
  --missing_content_count_;
  if (should_cache && !parameters_.is_file_range) resources_.cache.add_content(slot.digest, slot.bytes);
  if (merging_) merging_->merge_content(part.slot_index);
}

std::optional<Bytes> ContentFetcher::assemble_content(const ContentPart& part, uint32_t content_size) {
  if (part.bytes.size() == content_size) return make_bytes(std::string(part.bytes));
  Download& download = downloads_[part.slot_index];
  download.bytes.resize(content_size);
  part.bytes.copy(download.bytes.data() + part.offset, part.bytes.size());
  // A set of offsets, not a byte count, so that a part that arrives twice cannot complete a content with a
  // gap.
  download.received.insert_range(part.offset, part.offset + part.bytes.size());
  if (download.received.size() < content_size) return std::nullopt;
  return make_bytes(std::move(downloads_.extract(part.slot_index).mapped().bytes));
}

void ContentFetcher::retry_parts(std::vector<Part> parts) {
  std::erase_if(parts, [this](const Part& part) { return !is_needed(part); });
  // Invariant: a node leaves `excluded_nodes_` only if its batch has no part left, so the retries of a
  // content end.
  for (const Part& part : parts) {
    if (part.node != kNoNode) excluded_nodes_.insert(part.node);
  }
  if (!parts.empty()) reassign_holders(collector_, excluded_nodes_, coordinator_.get_roster());
  for (const Part& part : parts) {
    const NodeId holder = collector_.get_contents()[part.slot_index].holder;
    if (holder == kNoNode) {
      unassigned_parts_.push_back({kNoNode, part.slot_index, part.offset});
      continue;
    }
    queue_.push_front({holder, part.slot_index, part.offset});
  }
  send_batches();
}

// Calls a copy, because the call may destroy `on_progress_`.
void ContentFetcher::report_progress() { std::invoke(std::function(on_progress_)); }

void ContentFetcher::cancel_batches() {
  for (auto& [id, batch] : std::exchange(batches_, {})) {
    leave_window(batch);
    coordinator_.cancel_exchange(batch.exchange);
    coordinator_.cancel_timer(batch.hedge_timer);
  }
}

}  // namespace tgfs
