#include "filter/factory.h"

#include <algorithm>
#include <array>

#include "filter/builtin_filters.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

constexpr size_t kMaxCachedFilterCount = 16;

struct BuiltinFilter {
  std::string_view name;
  std::shared_ptr<Filter> (*create)(FilterOptions&);
  bool handles_field = false;  // The filter reads the option `field` itself, and gets the whole content.
};

constexpr auto kBuiltinFilters = std::to_array<BuiltinFilter>({
    {"classes", create_classes_filter},
    {"tree", create_tree_filter},
    {"sum", create_sum_filter},
    {"min", create_min_filter},
    {"max", create_max_filter},
    {"stats", create_stats_filter},
    {"histogram", create_histogram_filter},
    {"top", create_top_filter, true},
    {"count", create_count_filter},
    {"concat", create_concat_filter},
    {"grep", create_grep_filter},
});

Result<std::shared_ptr<Filter>> create_filter(const FilterSpec& spec) {
  const auto* builtin = std::ranges::find(kBuiltinFilters, spec.name, &BuiltinFilter::name);
  if (builtin == kBuiltinFilters.end()) return make_error(EINVAL, "unknown filter '{}'", spec.name);
  FilterOptions options(spec);
  std::shared_ptr<Filter> filter = builtin->create(options);
  if (!builtin->handles_field) filter = prepend_transform(create_field_transform(options), filter);
  filter = prepend_transform(create_cut_transform(options), filter);
  options.reject_unused_options();
  if (!options.get_status()) return forward_error(options.get_status());
  return filter;
}

}  // namespace

struct FilterFactory::State {
  struct CacheEntry {
    FilterSpec spec;
    std::shared_ptr<Filter> filter;
  };

  std::string plugin_directory;
  std::vector<CacheEntry> cache;  // Most recently used first.
};

FilterFactory::FilterFactory(std::string plugin_directory)
    : state_(std::make_unique<State>(State{std::move(plugin_directory)})) {}

FilterFactory::~FilterFactory() = default;

Result<std::shared_ptr<Filter>> FilterFactory::get_filter(const FilterSpec& spec) {
  auto& cache = state_->cache;
  auto entry = std::ranges::find(cache, spec, &State::CacheEntry::spec);
  if (entry == cache.end()) {
    auto filter = create_filter(spec);
    if (!filter) return filter;
    if (cache.size() == kMaxCachedFilterCount) cache.pop_back();
    entry = cache.insert(cache.end(), {spec, std::move(*filter)});
  }
  std::rotate(cache.begin(), entry, entry + 1);
  return cache.front().filter;
}

}  // namespace tgfs
