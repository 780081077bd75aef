#include "filter/builtin/label_codec.h"

namespace tgfs {
namespace {

// Includes padding, so that each label can be read or written with one unaligned 64-bit access.
uint64_t get_packed_size(const EncodedLabels& labels) {
  return labels.count_members() * labels.get_bit_width() / 8 + sizeof(uint64_t);
}

// In the functions below, for_each_label(visit) calls visit(label, repeat_count) for all members in order.

template <typename Source>
void append_packed(std::string& output, const EncodedLabels& header, Source for_each_label) {
  const size_t start = output.size();
  output.resize(start + get_packed_size(header));
  char* position = output.data() + start;
  const uint32_t width = header.get_bit_width();
  uint64_t word = 0;
  uint32_t bit_count = 0;
  for_each_label([&](uint32_t label, uint32_t count) {
    for (; count > 0; --count) {
      word |= uint64_t{label} << bit_count;
      bit_count += width;
      std::memcpy(position, &word, sizeof word);
      position += bit_count / 8;
      word >>= bit_count / 8 * 8;
      bit_count %= 8;
    }
  });
}

template <typename Source>
void append_runs(std::string& output, Source for_each_label) {
  ByteWriter writer(output);
  LabelRun run;
  for_each_label([&](uint32_t label, uint32_t count) {
    if (label != run.label && run.count > 0) writer.write(run.label, std::exchange(run.count, 0));
    run = {label, run.count + count};
  });
  if (run.count > 0) writer.write(run.label, run.count);
}

template <typename Source>
void append_labels(std::string& output, const EncodedLabels& header, uint64_t run_count,
                   Source for_each_label) {
  const uint64_t bytes_per_run = protozero::length_of_varint(header.max_label) + 1;
  const bool is_packed = get_packed_size(header) < run_count * bytes_per_run;
  ByteWriter(output).write(header.ranges, header.max_label, is_packed ? run_count : 0);
  if (is_packed) {
    append_packed(output, header, for_each_label);
  } else {
    append_runs(output, for_each_label);
  }
}

}  // namespace

void append_node_range(NodeRanges& ranges, const NodeRange& range) {
  if (ranges.empty() || ranges.back().get_nodes().end != range.first_node) {
    ranges.push_back(range);
    return;
  }
  ranges.back().node_count += range.node_count;
  ranges.back().member_count += range.member_count;
}

RangeSet collect_nodes(const NodeRanges& ranges) {
  RangeSet nodes;
  uint64_t node_count = 0;
  for (const NodeRange& range : ranges) {
    nodes.insert_range(range.first_node, range.get_nodes().end);
    node_count += range.node_count;
  }
  if (nodes.size() != node_count) throw DecodeError("node ranges overlap");
  return nodes;
}

Range get_checked_indexes(const NodeRange& range, const MemberTable& members) {
  const Range indexes = members.get_indexes(range.get_nodes());
  if (indexes.end - indexes.begin != range.member_count)
    throw DecodeError("member count differs from the group's");
  return indexes;
}

uint64_t EncodedLabels::count_members() const {
  uint64_t count = 0;
  for (const NodeRange& range : ranges) count += range.member_count;
  return count;
}

void EncodedLabels::decode(ByteReader& reader) {
  reader.read(ranges, max_label, packed_run_count);
  data = reader.read_raw(reader.get_remaining_size());
  if (is_packed() && data.size() != get_packed_size(*this)) throw DecodeError("wrong size of packed labels");
}

// Eight labels are in one word. Each step halves the fields, and moves the upper halves to their own lanes.
std::span<const uint8_t> unpack_bytes(const EncodedLabels& labels, size_t position, size_t count,
                                      UnpackBuffer& buffer) {
  const uint32_t width = labels.get_bit_width();
  const auto make_mask = [](uint32_t bit_count, uint64_t lanes) {
    return ((uint64_t{1} << bit_count) - 1) * lanes;
  };
  const uint64_t quad_mask = make_mask(4 * width, 1);
  const uint64_t pair_mask = make_mask(2 * width, 0x0000000100000001);
  const uint64_t label_mask = make_mask(width, 0x0001000100010001);
  const std::span<const uint8_t> bytes = std::span(buffer).subspan(position % 8, count);
  const char* input = labels.data.data() + position / 8 * width;
  for (uint8_t *output = buffer.data(), *const end = output + position % 8 + count; output < end;
       output += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, std::exchange(input, input + width), sizeof word);
    word = (word & quad_mask) | ((word >> (4 * width)) & quad_mask) << 32;
    word = (word & pair_mask) | ((word >> (2 * width)) & pair_mask) << 16;
    word = (word & label_mask) | ((word >> width) & label_mask) << 8;
    std::memcpy(output, &word, sizeof word);
  }
  return bytes;
}

void encode_labels(std::string& output, NodeId node, std::span<const uint32_t> labels, uint32_t max_label) {
  encode_labels(output, {{NodeRange{node, 1, static_cast<uint32_t>(labels.size())}}, max_label}, labels);
}

void encode_labels(std::string& output, const EncodedLabels& header, std::span<const uint32_t> labels) {
  uint64_t run_count = 1;
  for (size_t index = 1; index < labels.size(); ++index) {
    run_count += labels[index] != labels[index - 1] ? 1 : 0;
  }
  append_labels(output, header, run_count, [labels](auto&& visit) {
    for (const uint32_t label : labels) visit(label, 1);
  });
}

[[gnu::flatten]] void merge_labels(std::string& output, std::span<const EncodedLabels> inputs,
                                   std::span<const uint32_t> translations, uint32_t max_label) {
  EncodedLabels header{.max_label = max_label};
  uint64_t run_count = 0;
  uint64_t member_count = 0;
  for (const EncodedLabels& input : inputs) {
    for (const NodeRange& range : input.ranges) append_node_range(header.ranges, range);
    run_count += input.get_max_run_count();
    member_count += input.count_members();
  }
  if (member_count > UINT32_MAX) throw DecodeError("member count out of range");
  append_labels(output, header, run_count, [inputs, translations](auto&& visit) {
    const uint32_t* translation = translations.data();
    for (const EncodedLabels& input : inputs) {
      LabelReader(input).read_labels(
          input.count_members(), [&](uint32_t label, uint32_t count) { visit(translation[label], count); });
      translation += input.max_label + 1;
    }
  });
}

}  // namespace tgfs
