#include "tgfs/check_filter/local_read.h"

namespace tgfs {

Result<LocalRead> LocalRead::map_nodes(Filter& filter, std::vector<NodeContents> nodes) {
  LocalRead read(filter);
  std::vector<uint32_t>& offsets = read.members_.offsets;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    std::vector<RetainedContent> retained;
    auto state = filter.map_members(node, nodes[node], retained);
    if (!state) return forward_error(state);
    read.node_states_.push_back(std::move(*state));
    for (const RetainedContent& content : retained) read.retained_.try_emplace(content.digest, content.bytes);
    offsets.push_back(offsets.back() + static_cast<uint32_t>(nodes[node].size()));
  }
  if (offsets.back() > 0) read.members_.names = NameTable({NameRun{.count = offsets.back()}});
  read.nodes_ = std::move(nodes);
  return read;
}

void LocalRead::fetch_contents(Collector& collector) const {
  for (ContentSlot& slot : collector.get_contents()) {
    if (slot.state != ContentState::kMissing) continue;
    slot.bytes = retained_.at(slot.digest);
    slot.state = ContentState::kAvailable;
  }
}

Result<std::string> LocalRead::render_states(std::span<const std::string> states, Format format) const {
  const auto collector = filter_->create_collector(members_, GroupOptions().max_bytes);
  for (const std::string& state : states) {
    if (const Status status = collector->add_state(state); !status) return forward_error(status);
  }
  fetch_contents(*collector);
  return collector->render(format).map(join_chunks);
}

Result<std::vector<std::string>> merge_over_random_tree(Filter& filter, std::vector<std::string> states,
                                                        std::mt19937& generator) {
  constexpr ptrdiff_t kMaxFanOut = 4;
  const auto draw_integer = [&](ptrdiff_t min, ptrdiff_t max) {
    return std::uniform_int_distribution(min, max)(generator);
  };
  for (const ptrdiff_t root_count = draw_integer(1, kMaxFanOut); std::ssize(states) > root_count;) {
    const ptrdiff_t count = draw_integer(1, std::min(kMaxFanOut, std::ssize(states)));
    const auto first = states.begin() + draw_integer(0, std::ssize(states) - count);
    auto merged = filter.merge_states(std::vector<std::string_view>(first, first + count));
    if (!merged) return forward_error(merged);
    *first = std::move(*merged);
    states.erase(first + 1, first + count);
  }
  return states;
}

}  // namespace tgfs
