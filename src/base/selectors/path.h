// Paths with selectors: `jobs/sim/@0-15:filter=max:field=rss_kb/status`.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "base/selectors/options.h"
#include "base/sets/name_set.h"

namespace tgfs {

struct PathComponent {
  bool is_selector = false;
  std::string text;              // A literal name (`@@` decoded), or a selector's SET as written.
  std::optional<NameSet> names;  // A selector's set. Empty for `@all` and for a literal name.

  bool matches_name(std::string_view name) const {
    return is_selector ? !names || names->contains(name) : text == name;
  }
};

struct Path {
  std::vector<PathComponent> components;
  GroupOptions options;  // From all selectors together.

  size_t get_selector_count() const;
};

// Parses a path relative to the namespace's root; empty components and `.` are skipped, and `..` is refused.
// Returns EINVAL or ENAMETOOLONG. Filter options are collected, not checked: FilterFactory checks them.
Result<Path> parse_path(std::string_view text);

// Returns text that parses to the same components, without the options.
std::string format_components(const Path& path);

}  // namespace tgfs
