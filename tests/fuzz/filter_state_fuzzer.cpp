// The first byte selects a filter. The rest serves as a member's content, as a state, and as an XOR mask for
// a valid state.
#include "filter/factory.h"
#include "fuzz_target.h"

namespace tgfs {
namespace {

const std::vector<FilterSpec> kSpecs = {{"classes"}, {"tree"},   {"sum"},       {"min"},
                                        {"max"},     {"stats"},  {"histogram"}, {"top"},
                                        {"count"},   {"concat"}, {"threads"},   {"grep", {{"pattern", "1"}}}};

// Returns the state of a node with three members.
std::string map_node(Filter& filter, NodeId node, std::string_view content) {
  std::vector<Result<Bytes>> members = {Bytes{"17\n"}, Bytes{content}, Bytes{"1.5\n"}};
  std::vector<RetainedContent> retained;
  return filter.map_members(node, members, retained).value();
}

// Returns whether the collector accepts and renders `state`.
bool render_state(Filter& filter, std::string_view state) {
  static const MemberTable members{{0, 3, 6}, NameTable({NameRun{.count = 6}})};
  bool is_rendered = true;
  for (const Format format : {Format::kText, Format::kJson, Format::kDot, Format::kFolded}) {
    const auto collector = filter.create_collector(members, 1 << 20);
    if (!collector->add_state(state)) return false;
    collector->reassign_holders(RangeSet::from_value(0));
    collector->find_members(ContentState::kMissing);
    collector->find_members(ContentState::kOmitted);
    if (filter.supports_format(format) && !collector->render(format)) is_rendered = false;
  }
  return is_rendered;
}

bool merge_and_render(Filter& filter, std::string_view left, std::string_view right) {
  const auto merged = filter.merge_states(std::array{left, right});
  return merged && render_state(filter, *merged);
}

}  // namespace

void run_fuzz_input(std::string_view input) {
  if (input.empty()) return;
  static FilterFactory factory;
  const auto filter = factory.get_filter(kSpecs[static_cast<uint8_t>(input[0]) % kSpecs.size()]).value();
  input.remove_prefix(1);
  const std::string valid_state = map_node(*filter, 0, "-4\n");
  require_property(merge_and_render(*filter, valid_state, map_node(*filter, 1, input)),
                   "any content gives a state that renders");

  std::string masked_state = map_node(*filter, 1, "17\n");
  masked_state.resize(std::max(masked_state.size(), input.size()));
  for (size_t index = 0; index < input.size(); ++index) masked_state[index] ^= input[index];
  for (const std::string_view state : {input, std::string_view(masked_state)}) {
    render_state(*filter, state);
    merge_and_render(*filter, valid_state, state);
  }
}

}  // namespace tgfs
