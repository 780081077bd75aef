// Keeps a long selector from reaching every node: each node gets only the names that it has.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/selectors/path.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

// Returns `path` with `@all` for a long selector of `nodes/`, which the operation's targets already apply.
Path widen_node_selector(Path path);

// Returns the component index of the longest selector, if parsing it costs a node more than another trip.
std::optional<size_t> find_long_selector(const Path& path);

class SelectorSplitter {
 public:
  SelectorSplitter(Path path, size_t component_index);

  // Returns the path whose matches are all the names among which the selector chooses.
  std::string format_candidate_path() const;
  // Adds the state of an OpenOperation of that path.
  Status add_candidates(std::string_view state);
  // Returns the path for the nodes that have no selected name, which still report their scopes.
  std::string format_default_path() const;
  // Returns the path of each other one of `nodes`.
  NodeArguments take_node_paths(const RangeSet& nodes);

 private:
  void add_record(NodeId node, const OpenRecord& record);
  std::string format_path(std::span<const std::string> names) const;

  Path path_;  // With `@all` for the selector.
  size_t component_index_;
  NameSet names_;
  std::map<NodeId, std::string> paths_by_node_;
};

}  // namespace tgfs
