#include "protocol/front_end/targets.h"

#include "protocol/overlay/layout.h"

namespace tgfs {

RangeSet select_targets(const Roster& roster, const Path& path) {
  if (is_merged_path(path) || path.components.size() < 2) return roster.get_nodes();
  const PathComponent& component = path.components[1];
  if (!component.is_selector) {
    const NodeId node = roster.find_daemon(component.text);
    return node == kNoNode ? roster.get_unknown_nodes() : roster.get_nodes() & RangeSet::from_value(node);
  }
  if (!component.names) return roster.get_nodes();
  RangeSet targets;
  roster.get_nodes().for_each([&](uint64_t node) {
    if (component.names->contains(roster.get_entries()[node].identity.name)) targets.insert(node);
  });
  return targets | roster.get_unknown_nodes();
}

}  // namespace tgfs
