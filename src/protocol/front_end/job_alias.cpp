#include "protocol/front_end/job_alias.h"

#include "protocol/overlay/layout.h"

namespace tgfs {

std::optional<JobConflict> find_job_conflict(const Path& path, const std::set<std::string>& resolved_names) {
  if (resolved_names.size() <= 1) return std::nullopt;
  const size_t depth = is_merged_path(path) ? 1 : 3;
  const std::string name =
      path.components.size() > depth ? path.components[depth].text : format_components(path);
  const std::string jobs = fmt::to_string(fmt::join(resolved_names, ", "));
  Error cause{ENOTUNIQ, fmt::format("'{}' names several jobs: {:.1000}", name, jobs)};
  return JobConflict{std::move(cause), resolved_names.contains(name) ? std::optional(name) : std::nullopt};
}

}  // namespace tgfs
