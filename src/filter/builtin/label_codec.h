// The wire form of a partition of members: ranges of nodes, then one label for each of their members,
// bit-packed or run-length encoded, whichever is smaller. It is the last field of a state.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <array>
#include "base/common/codec.h"
#include "base/sets/member_table.h"

namespace tgfs {

// The label of a member that is in no class. Classes have the labels from 1.
inline constexpr uint32_t kNoLabel = 0;

// The labels of one node's members.
using NodeLabels = absl::InlinedVector<uint32_t, 128>;

// Consecutive nodes that have `member_count` members in total.
struct NodeRange {
  NodeId first_node = 0;
  uint32_t node_count = 0;
  uint32_t member_count = 0;

  Range get_nodes() const { return {first_node, uint64_t{first_node} + node_count}; }
  TGFS_FIELDS(first_node, node_count, member_count)
};

using NodeRanges = absl::InlinedVector<NodeRange, 1>;

void append_node_range(NodeRanges& ranges, const NodeRange& range);
// These two throw DecodeError if the ranges overlap, or if `members` has another member count.
RangeSet collect_nodes(const NodeRanges& ranges);
Range get_checked_indexes(const NodeRange& range, const MemberTable& members);

// Points into the state that it was decoded from.
struct EncodedLabels {
  NodeRanges ranges;  // In the order of the labels, which need not be node order.
  uint32_t max_label = 0;
  uint64_t packed_run_count = 0;  // 0 if `data` is run-length encoded, else an upper bound of its run count.
  std::string_view data;

  bool is_packed() const { return packed_run_count != 0; }
  uint32_t get_bit_width() const { return std::bit_width(max_label | 1U); }
  uint64_t get_max_run_count() const { return is_packed() ? packed_run_count : data.size() / 2; }
  uint64_t count_members() const;
  void decode(ByteReader& reader);
};

// Reads labels in order. Throws DecodeError.
class LabelReader {
 public:
  explicit LabelReader(const EncodedLabels& labels) : labels_(labels), run_reader_(labels.data) {}

  // Calls visit(label, repeat_count) for the next `member_count` members, which the ranges must have.
  template <typename Visitor>
  void read_labels(uint64_t member_count, Visitor&& visit) {
    if (labels_.is_packed()) {
      read_packed(member_count, visit);
    } else {
      read_runs(member_count, visit);
    }
  }

 private:
  template <typename Visitor>
  void read_packed(uint64_t member_count, Visitor& visit) {
    // Local copies: a visitor's byte stores could alias the fields.
    const char* const data = labels_.data.data();
    const uint32_t width = labels_.get_bit_width();
    const uint32_t max_label = labels_.max_label;
    const uint64_t mask = (uint64_t{1} << width) - 1;
    const uint64_t end = bit_offset_ + member_count * width;
    for (uint64_t offset = std::exchange(bit_offset_, end); offset < end; offset += width) {
      uint64_t word = 0;
      std::memcpy(&word, data + offset / 8, sizeof word);
      const auto label = static_cast<uint32_t>((word >> (offset % 8)) & mask);
      if (label > max_label) throw DecodeError("label out of range");
      visit(label, uint32_t{1});
    }
  }

  template <typename Visitor>
  void read_runs(uint64_t member_count, Visitor& visit) {
    while (member_count > 0) {
      if (run_.count == 0) run_reader_.read(run_.label, run_.count);
      if (run_.label > labels_.max_label || run_.count == 0) throw DecodeError("label run out of range");
      const auto count = static_cast<uint32_t>(std::min<uint64_t>(run_.count, member_count));
      visit(run_.label, count);
      run_.count -= count;
      member_count -= count;
    }
  }

  const EncodedLabels& labels_;
  uint64_t bit_offset_ = 0;
  ByteReader run_reader_;
  LabelRun run_;  // The unread part of the current run.
};

// The unpacked labels stay in the L1 cache. They are unpacked in whole words, which can begin and end outside
// them.
inline constexpr size_t kMaxUnpackedCount = 8192;
using UnpackBuffer = std::array<uint8_t, kMaxUnpackedCount + 2 * sizeof(uint64_t)>;

// Returns one byte for each of `count` labels from `position`. It may exceed `max_label`. Requires
// `can_unpack_bytes`.
std::span<const uint8_t> unpack_bytes(const EncodedLabels& labels, size_t position, size_t count,
                                      UnpackBuffer& buffer);
inline bool can_unpack_bytes(const EncodedLabels& labels) {
  return labels.is_packed() && labels.get_bit_width() <= 8;
}

// Appends the labels of the members of `node`.
void encode_labels(std::string& output, NodeId node, std::span<const uint32_t> labels, uint32_t max_label);

// The same for the members of `header.ranges`.
void encode_labels(std::string& output, const EncodedLabels& header, std::span<const uint32_t> labels);

// Appends the concatenation of `inputs`. `translations` holds a table for each input in turn, which gives the
// new label for each label from 0 to that input's `max_label`.
void merge_labels(std::string& output, std::span<const EncodedLabels> inputs,
                  std::span<const uint32_t> translations, uint32_t max_label);

}  // namespace tgfs
