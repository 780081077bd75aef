// The state of some of the members of a ClassState.
#include "filter/builtin/class_state.h"

namespace tgfs {
namespace {

struct SelectedLabels {
  EncodedLabels header;  // Only its ranges are set.
  std::vector<uint32_t> labels;
};

SelectedLabels select_labels(const EncodedLabels& input, const MemberSelection& selection) {
  SelectedLabels selected;
  LabelReader reader(input);
  const auto skip_label = [](uint32_t /*label*/, uint32_t /*count*/) {};
  for (const NodeRange& range : input.ranges) {
    auto [next_index, end_index] = selection.table.get_indexes(range.get_nodes());
    if (end_index - next_index != range.member_count)
      throw DecodeError("member count differs from the group's");
    const RangeSet nodes = selection.nodes & RangeSet::from_range(range.first_node, range.get_nodes().end);
    for (const Range& node_range : nodes.get_ranges()) {
      const Range all = selection.table.get_indexes(node_range);
      const RangeSet indexes = selection.indexes & RangeSet::from_range(all.begin, all.end);
      selected.header.ranges.push_back({static_cast<NodeId>(node_range.begin),
                                        static_cast<uint32_t>(node_range.end - node_range.begin),
                                        static_cast<uint32_t>(indexes.size())});
      size_t position = selected.labels.size();
      selected.labels.resize(position + indexes.size());
      for (const Range& part : indexes.get_ranges()) {
        reader.read_labels(part.begin - std::exchange(next_index, part.end), skip_label);
        reader.read_labels(part.end - part.begin, [&](uint32_t label, uint32_t count) {
          for (; count > 0; --count) selected.labels[position++] = label;
        });
      }
    }
    reader.read_labels(end_index - next_index, skip_label);
  }
  return selected;
}

}  // namespace

Result<std::string> ClassStateFilter::select_members(std::string_view state,
                                                     const MemberSelection& selection) {
  return catch_decode_error([&]() -> Result<std::string> {
    ClassState input;
    ByteReader(state).read(input);
    auto [header, labels] = select_labels(input.labels, selection);
    std::vector<ClassEntry> entries;
    std::vector<uint32_t> translation(input.entries.size() + 1, kNoLabel);
    for (uint32_t& label : labels) {
      if (label != kNoLabel && translation[label] == kNoLabel) {
        entries.push_back(input.entries[label - 1]);
        translation[label] = entries.size();
      }
      label = translation[label];
    }
    header.max_label = entries.size();
    std::string selected = encode_value(entries);
    encode_labels(selected, header, labels);
    return selected;
  });
}

}  // namespace tgfs
