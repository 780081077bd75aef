#include "filter/builtin/label_codec.h"

#include "filter/builtin/byte_translation.h"

namespace tgfs {
namespace {

// Includes padding, so that each label can be read or written with one unaligned 64-bit access.
uint64_t get_packed_size(const EncodedLabels& labels) {
  return labels.count_members() * labels.get_bit_width() / 8 + sizeof(uint64_t);
}

uint64_t make_lane_mask(uint32_t bit_count, uint64_t lanes) {
  return ((uint64_t{1} << bit_count) - 1) * lanes;
}

class PackedWriter {
 public:
  // `position` has room for `get_packed_size` bytes.
  PackedWriter(char* position, uint32_t width) : position_(position), width_(width) {}

  void write_run(uint32_t label, uint32_t count) {
    for (; count > 0; --count) write_bits(label, width_);
  }

  // The reverse of `unpack_bytes`, for a width of at most 8.
  void write_bytes(std::span<const uint8_t> labels) {
    const uint64_t label_mask = make_lane_mask(8, 0x0001000100010001);
    const uint64_t pair_mask = make_lane_mask(16, 0x0000000100000001);
    for (; labels.size() >= sizeof(uint64_t); labels = labels.subspan(sizeof(uint64_t))) {
      uint64_t word = 0;
      std::memcpy(&word, labels.data(), sizeof word);
      word = (word & label_mask) | ((word >> 8) & label_mask) << width_;
      word = (word & pair_mask) | ((word >> 16) & pair_mask) << (2 * width_);
      write_bits(word & UINT32_MAX, 4 * width_);
      write_bits(word >> 32, 4 * width_);
    }
    for (const uint8_t label : labels) write_bits(label, width_);
  }

 private:
  void write_bits(uint64_t bits, uint32_t count) {
    word_ |= bits << bit_count_;
    bit_count_ += count;
    std::memcpy(position_, &word_, sizeof word_);
    position_ += bit_count_ / 8;
    word_ >>= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }

  char* position_;
  uint32_t width_;
  uint64_t word_ = 0;
  uint32_t bit_count_ = 0;
};

class RunWriter {
 public:
  explicit RunWriter(std::string& output) : writer_(output) {}

  void write_run(uint32_t label, uint32_t count) {
    if (label != run_.label) flush_run();
    run_ = {label, run_.count + count};
  }
  void write_bytes(std::span<const uint8_t> labels) {
    for (const uint8_t label : labels) write_run(label, 1);
  }
  void flush_run() {
    if (run_.count > 0) writer_.write(run_.label, std::exchange(run_.count, 0));
  }

 private:
  ByteWriter writer_;
  LabelRun run_;
};

// The labels of a subtree, whose translations fit in a byte.
void write_translated_bytes(auto& writer, const EncodedLabels& input, const uint32_t* translation) {
  ByteTable table{};
  std::copy_n(translation, input.max_label + 1, table.begin());
  UnpackBuffer buffer;
  for (uint64_t position = 0, end = input.count_members(); position < end; position += kMaxUnpackedCount) {
    const auto bytes =
        unpack_bytes(input, position, std::min<uint64_t>(end - position, kMaxUnpackedCount), buffer);
    uint8_t max_label = 0;
    for (const uint8_t label : bytes) max_label = std::max(max_label, label);
    if (max_label > input.max_label) throw DecodeError("label out of range");
    translate_bytes(bytes, table, size_t{max_label} + 1, buffer.data());
    writer.write_bytes({buffer.data(), bytes.size()});
  }
}

// write_labels(writer) writes the labels of all members in order.
template <typename Source>
void append_labels(std::string& output, const EncodedLabels& header, uint64_t run_count,
                   Source write_labels) {
  const uint64_t bytes_per_run = protozero::length_of_varint(header.max_label) + 1;
  const bool is_packed = get_packed_size(header) < run_count * bytes_per_run;
  ByteWriter(output).write(header.ranges, header.max_label, is_packed ? run_count : 0);
  if (is_packed) {
    const size_t start = output.size();
    output.resize(start + get_packed_size(header));
    PackedWriter writer(output.data() + start, header.get_bit_width());
    write_labels(writer);
  } else {
    RunWriter writer(output);
    write_labels(writer);
    writer.flush_run();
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
  const uint64_t quad_mask = make_lane_mask(4 * width, 1);
  const uint64_t pair_mask = make_lane_mask(2 * width, 0x0000000100000001);
  const uint64_t label_mask = make_lane_mask(width, 0x0001000100010001);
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
  append_labels(output, header, run_count, [labels](auto& writer) {
    for (const uint32_t label : labels) writer.write_run(label, 1);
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
  append_labels(output, header, run_count, [inputs, translations, max_label](auto& writer) {
    // For fewer labels, the table would cost more than it saves.
    constexpr uint64_t kMinBulkCount = 128;
    const uint32_t* translation = translations.data();
    for (const EncodedLabels& input : inputs) {
      const uint64_t count = input.count_members();
      if (count >= kMinBulkCount && max_label <= UINT8_MAX && can_unpack_bytes(input)) {
        write_translated_bytes(writer, input, translation);
      } else {
        LabelReader(input).read_labels(
            count, [&](uint32_t label, uint32_t length) { writer.write_run(translation[label], length); });
      }
      translation += input.max_label + 1;
    }
  });
}

}  // namespace tgfs
