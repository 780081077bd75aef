#include "protocol/front_end/node_probe.h"

namespace tgfs {
namespace {

// Several times what a read takes where all daemons share a few cores. Most of a small sample may be hung.
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(100);
constexpr Duration kTimeoutPerNode = std::chrono::microseconds(100);
constexpr Duration kMaxProbeTimeout = std::chrono::seconds(2);
constexpr uint64_t kMaxSampleSize = 32;

// Returns equidistant elements.
RangeSet sample_nodes(const RangeSet& nodes) {
  const uint64_t stride = nodes.size() / kMaxSampleSize + 1;
  RangeSet sample;
  uint64_t offset = 0;
  for (const Range& range : nodes.get_ranges()) {
    for (; offset < range.end - range.begin; offset += stride) sample.insert(range.begin + offset);
    offset -= range.end - range.begin;
  }
  return sample;
}

}  // namespace

GatherId start_probe(Coordinator& coordinator, const RangeSet& nodes, std::function<void()> on_done) {
  const RangeSet sample = sample_nodes(nodes - coordinator.get_roster().get_failed_daemons());
  const Duration timeout =
      std::min(kMinProbeTimeout + kTimeoutPerNode * static_cast<int64_t>(nodes.size()), kMaxProbeTimeout);
  const uint64_t number = coordinator.begin_operation();
  const auto id = std::make_shared<GatherId>();
  // A hung node does not delay the result.
  auto count_replies = [&coordinator, id, pending_count = static_cast<int64_t>(sample.size() * 3 / 4)](
                           const RangeSet& covered, std::string_view /*state*/) mutable {
    pending_count -= static_cast<int64_t>(covered.size());
    if (pending_count <= 0) coordinator.finish_exchange(*id);
    return Status();
  };
  auto finish_probe = [&coordinator, number, on_done = std::move(on_done)](const Coverage& /*coverage*/) {
    coordinator.end_operation(number);
    on_done();
  };
  return *id = coordinator.start_exchange({.operation_number = number,
                                           .body = LookupOperation{},
                                           .targets = sample,
                                           .deadlines = coordinator.compute_deadlines(timeout),
                                           .on_covered_state = count_replies,
                                           .on_done = std::move(finish_probe)});
}

}  // namespace tgfs
