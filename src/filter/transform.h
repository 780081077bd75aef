// Rewrites of a member's content that run at the node, before a filter: `cut`, `field` and `pattern`.
#pragma once

#include <memory>

#include "filter/filter.h"
#include "filter/filter_options.h"

namespace tgfs {

// `cut`: drops the lines after the first one that matches.
Transform create_cut_transform(FilterOptions& options, bool may_read_stacks);
// `field`: keeps the value of the line `NAME: value`.
Transform create_field_transform(FilterOptions& options);
// `pattern`, `ignore_case`, `invert`, `line_numbers` and `max_count`: keeps the selected lines.
Transform create_grep_transform(FilterOptions& options);

// Replaces a content with the line `XXH128 SIZE`.
Transform create_digest_transform();

// Returns that of the regular expression of `transform`, or 0 if it has none.
uint64_t get_max_steps_per_byte(const Transform& transform);

// Returns the value of the field `name`, or ENODATA.
Result<std::string_view> get_field(std::string_view content, std::string_view name);

// Returns a filter that applies `transform` to each member and then `filter`.
std::shared_ptr<Filter> prepend_transform(Transform transform, std::shared_ptr<Filter> filter);

}  // namespace tgfs
