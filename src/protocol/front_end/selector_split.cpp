#include "protocol/front_end/selector_split.h"

#include "protocol/overlay/layout.h"
#include "protocol/overlay/open_state.h"

namespace tgfs {
namespace {

constexpr size_t kMaxBroadcastSelectorBytes = 4096;

size_t get_selector_size(const PathComponent& component) {
  return component.names ? component.text.size() : 0;
}

PathComponent make_all_selector() { return {.is_selector = true, .text = "all"}; }

}  // namespace

Path widen_node_selector(Path path) {
  if (!is_merged_path(path) && path.components.size() > 1 &&
      get_selector_size(path.components[1]) > kMaxBroadcastSelectorBytes) {
    path.components[1] = make_all_selector();
  }
  return path;
}

std::optional<size_t> find_long_selector(const Path& path) {
  const auto longest = std::ranges::max_element(path.components, {}, get_selector_size);
  if (longest == path.components.end() || get_selector_size(*longest) <= kMaxBroadcastSelectorBytes)
    return std::nullopt;
  return longest - path.components.begin();
}

SelectorSplitter::SelectorSplitter(Path path, size_t component_index)
    : path_(std::move(path)),
      component_index_(component_index),
      names_(std::exchange(path_.components[component_index], make_all_selector()).names.value()) {}

std::string SelectorSplitter::format_candidate_path() const {
  Path path{path_.components};
  path.components.resize(component_index_ + 1);
  return format_components(path);
}

Status SelectorSplitter::add_candidates(std::string_view state) {
  return for_each_open_record(state, std::bind_front(&SelectorSplitter::add_record, this));
}

void SelectorSplitter::add_record(NodeId node, const OpenRecord& record) {
  std::vector<std::string> selected_names;
  const auto select_name = [&](std::string name) {
    name.erase(0, name.rfind('/') + 1);  // What the earlier selectors matched.
    if (names_.contains(name)) selected_names.push_back(std::move(name));
  };
  const auto select_names = [&](std::span<const NameRun> runs) {
    for (const NameRun& run : runs) {
      for (uint32_t index = 0; index < run.count; ++index) select_name(get_name(run, index));
    }
  };
  select_names(record.members);
  // A node reports the cause of an absence only for a name that it receives.
  for (const RankAbsence& absence : record.ranks.absences) select_name(absence.name);
  for (const Absence& absence : record.undecided) select_names(absence.names);
  if (!selected_names.empty()) paths_by_node_[node] = format_path(selected_names);
}

std::string SelectorSplitter::format_path(std::span<const std::string> names) const {
  Path path{path_.components};
  std::string& text = path.components[component_index_].text;
  text = fold_names(names);
  if (text == "all") text = "%61ll";  // The name, not the keyword.
  return format_components(path);
}

// The syntax has no empty set, and any subset of the selector is equivalent to one on these nodes.
std::string SelectorSplitter::format_default_path() const {
  const auto shortest =
      std::ranges::min_element(paths_by_node_, {}, [](const auto& entry) { return entry.second.size(); });
  if (shortest != paths_by_node_.end() && shortest->second.size() <= kMaxBroadcastSelectorBytes)
    return shortest->second;
  const std::string name = get_name(names_.get_runs().front(), 0);
  return format_path({&name, 1});
}

NodeArguments SelectorSplitter::take_node_paths(const RangeSet& nodes) {
  NodeArguments paths;
  for (auto position = paths_by_node_.begin(); position != paths_by_node_.end();) {
    const auto current = position++;
    if (nodes.contains(current->first))
      paths.emplace_back(current->first, std::move(paths_by_node_.extract(current).mapped()));
  }
  return paths;
}

}  // namespace tgfs
