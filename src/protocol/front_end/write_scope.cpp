#include "protocol/front_end/write_scope.h"

#include <algorithm>

#include "base/common/name_change.h"
#include "protocol/overlay/layout.h"

namespace tgfs {

WriteScope::WriteScope(const Path& path, bool is_name, std::string_view data) {
  constexpr size_t kExportDepth = 4;  // nodes/NODE/files/EXPORT
  const size_t first_index = is_merged_path(path) ? 0 : std::min(kExportDepth, path.components.size() - 1);
  for (const PathComponent& component : std::span(path.components).subspan(first_index))
    path_names_.push_back(component.is_selector ? "" : component.text);
  changed_names_.push_back(path_names_.back());
  const Result<NameCommand> command = is_name ? decode_value<NameCommand>(data) : NameCommand();
  if (!command || command->change.destination.empty()) return;
  std::ranges::copy(command->change.destination, std::back_inserter(path_names_));
  changed_names_.push_back(path_names_.back());
}

bool WriteScope::may_change(const WriteScope& other) const {
  const auto may_match = [](const std::string& left, const std::string& right) {
    return left.empty() || right.empty() || left == right;
  };
  return std::ranges::find_first_of(changed_names_, other.path_names_, may_match) != changed_names_.end();
}

}  // namespace tgfs
