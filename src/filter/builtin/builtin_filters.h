// The built-in filters, which docs/filters.md specifies. A function reports a bad option through `options`,
// and the caller then discards the filter.
#pragma once

#include <memory>

#include "filter/filter.h"
#include "filter/filter_options.h"

namespace tgfs {

std::shared_ptr<Filter> create_classes_filter(FilterOptions& options);
std::shared_ptr<Filter> create_grep_filter(FilterOptions& options);
std::shared_ptr<Filter> create_digest_filter(FilterOptions& options);
std::shared_ptr<Filter> create_tree_filter(FilterOptions& options);
std::shared_ptr<Filter> create_threads_filter(FilterOptions& options);
std::shared_ptr<Filter> create_profile_filter(FilterOptions& options);
std::shared_ptr<Filter> create_sum_filter(FilterOptions& options);
std::shared_ptr<Filter> create_stats_filter(FilterOptions& options);
std::shared_ptr<Filter> create_min_filter(FilterOptions& options);
std::shared_ptr<Filter> create_max_filter(FilterOptions& options);
std::shared_ptr<Filter> create_histogram_filter(FilterOptions& options);
std::shared_ptr<Filter> create_top_filter(FilterOptions& options);
std::shared_ptr<Filter> create_count_filter(FilterOptions& options);
std::shared_ptr<Filter> create_concat_filter(FilterOptions& options);

}  // namespace tgfs
