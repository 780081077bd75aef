#include "protocol/overlay/open_state.h"

#include <array>

namespace tgfs {
namespace {

// Bounds the work that one malformed element can cause.
constexpr uint32_t kMaxSpanNodeCount = 1 << 20;

// An element of a state: consecutive nodes whose records differ only in the start of their first run of
// members.
struct NodeSpan {
  NodeId first_node = 0;
  uint32_t node_count = 1;
  uint64_t first_number = 0;
  uint64_t number_step = 0;  // From each node to the next, modulo 2^64.
  uint32_t run_length = 0;
  std::string_view record;  // Encoded without those values. On the wire, empty repeats the previous one.

  TGFS_FIELDS(first_node, node_count, first_number, number_step, run_length, record)
};

template <typename Visitor>
void for_each_span(std::string_view state, const Visitor& visit) {
  std::string_view record;
  for (ByteReader reader(state); reader.get_remaining_size() > 0;) {
    NodeSpan span;
    reader.read(span);
    if (span.record.empty()) span.record = record;
    record = span.record;
    if (record.empty() || span.node_count == 0 || span.node_count > kMaxSpanNodeCount)
      throw DecodeError("invalid span of nodes");
    visit(span);
  }
}

bool extend_span(NodeSpan& span, const NodeSpan& next) {
  const uint64_t step = span.node_count == 1 ? next.first_number - span.first_number : span.number_step;
  if (next.first_node != span.first_node + span.node_count || next.run_length != span.run_length ||
      next.first_number != span.first_number + span.node_count * step ||
      (next.node_count > 1 && next.number_step != step) || next.record != span.record ||
      span.node_count + next.node_count > kMaxSpanNodeCount) {
    return false;
  }
  span.node_count += next.node_count;
  span.number_step = step;
  return true;
}

}  // namespace

std::string encode_open_state(NodeId node, OpenRecord record) {
  NodeSpan span{.first_node = node};
  if (!record.members.empty()) {
    span.first_number = std::exchange(record.members.front().first, 0);
    span.run_length = std::exchange(record.members.front().count, 0);
  }
  const std::string encoded_record = encode_value(record);
  span.record = encoded_record;
  return encode_value(span);
}

Result<std::string> merge_open_states(std::span<const std::string_view> states) {
  return catch_decode_error([states]() -> Result<std::string> {
    std::vector<NodeSpan> spans;
    for (const std::string_view state : states) {
      for_each_span(state, [&spans](const NodeSpan& span) {
        if (spans.empty() || !extend_span(spans.back(), span)) spans.push_back(span);
      });
    }
    std::string merged;
    std::string_view previous_record;
    for (NodeSpan& span : spans) {
      if (std::exchange(previous_record, span.record) == span.record) span.record = {};
      ByteWriter(merged).write(span);
    }
    return merged;
  });
}

Status add_open_state_digest(std::string_view state, Digest& sum) {
  return catch_decode_error([&]() -> Status {
    const char* digested_record = nullptr;
    Digest record;
    for_each_span(state, [&](const NodeSpan& span) {
      if (std::exchange(digested_record, span.record.data()) != span.record.data())
        record = compute_digest(span.record);
      for (uint64_t offset = 0; offset < span.node_count; ++offset) {
        const std::array<uint64_t, 4> fields{record.low, record.high,
                                             (span.first_node + offset) << 32 | span.run_length,
                                             span.first_number + offset * span.number_step};
        const Digest node = compute_digest({reinterpret_cast<const char*>(fields.data()), sizeof fields});
        sum = {sum.low + node.low, sum.high + node.high};
      }
    });
    return {};
  });
}

Status for_each_open_span(std::string_view state,
                          const std::function<void(const OpenSpan& span, OpenRecord& record)>& visit) {
  return catch_decode_error([&]() -> Status {
    OpenRecord record;
    const char* decoded_record = nullptr;
    for_each_span(state, [&](const NodeSpan& span) {
      const bool repeats_record = std::exchange(decoded_record, span.record.data()) == span.record.data();
      if (!repeats_record) ByteReader(span.record).read(record);
      if (!record.members.empty()) {
        record.members.front().first = span.first_number;
        record.members.front().count = span.run_length;
      }
      visit({span.first_node, span.node_count, span.number_step, repeats_record}, record);
    });
    return {};
  });
}

Status for_each_open_record(std::string_view state,
                            const std::function<void(NodeId node, const OpenRecord& record)>& visit) {
  return for_each_open_span(state, [&](const OpenSpan& span, OpenRecord& record) {
    for (uint32_t offset = 0; offset < span.node_count; ++offset) {
      visit(span.first_node + offset, record);
      if (!record.members.empty()) record.members.front().first += span.number_step;
    }
  });
}

}  // namespace tgfs
