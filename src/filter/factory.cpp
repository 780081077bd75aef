#include "filter/factory.h"

#include <algorithm>
#include <array>

#include "filter/builtin/builtin_filters.h"
#include "filter/transform.h"

namespace tgfs {
namespace {

constexpr size_t kMaxCachedFilterCount = 16;
// A filter with longer options stays cached only until the next one is created.
constexpr size_t kMaxCachedSpecBytes = 16 << 10;
// So does one with larger programs of regular expressions.
constexpr uint64_t kMaxCachedProgramSize = 16 << 10;
// RE2 caches up to 8 MiB of states for each expression, outside the budget.
constexpr size_t kMaxCachedRegexFilterCount = 4;

struct BuiltinFilter {
  std::string_view name;
  std::shared_ptr<Filter> (*create)(FilterOptions&);
  bool handles_field = false;  // The filter reads the option `field` itself, and gets the whole content.
  bool handles_cut = false;
};

constexpr auto kBuiltinFilters = std::to_array<BuiltinFilter>({
    {"classes", create_classes_filter},
    {"tree", create_tree_filter},
    {"threads", create_threads_filter, true, true},
    {"profile", create_profile_filter, true, true},
    {"sum", create_sum_filter},
    {"min", create_min_filter},
    {"max", create_max_filter},
    {"stats", create_stats_filter},
    {"histogram", create_histogram_filter},
    {"top", create_top_filter, true},
    {"count", create_count_filter},
    {"concat", create_concat_filter},
    {"grep", create_grep_filter},
    {"digest", create_digest_filter},
});

}  // namespace

tl::unexpected<Error> make_unknown_filter_error(std::string_view name, std::string_view plugin_cause) {
  std::string names;
  for (const BuiltinFilter& builtin : kBuiltinFilters) (names += names.empty() ? "" : ", ") += builtin.name;
  return make_error(EINVAL, "unknown filter '{}': it is not built in ({}), and {}", name, names,
                    plugin_cause);
}

struct FilterFactory::State {
  struct CacheEntry {
    FilterSpec spec;
    std::shared_ptr<Filter> filter;
  };

  std::shared_ptr<PluginSource> plugins;
  std::vector<CacheEntry> cache;  // Most recently used first.

  Result<std::shared_ptr<Filter>> load_plugin(const FilterSpec& spec) const {
    if (!plugins) {
      return make_unknown_filter_error(spec.name, "the session has no --plugin-directory");
    }
    if (spec.name.find('/') != std::string::npos || spec.name.find('\0') != std::string::npos) {
      return make_unknown_filter_error(spec.name, "a plug-in's name must not contain '/' or NUL");
    }
    return plugins->create_filter(spec);
  }

  Result<std::shared_ptr<Filter>> create_filter(const FilterSpec& spec) const {
    const auto* builtin = std::ranges::find(kBuiltinFilters, spec.name, &BuiltinFilter::name);
    const bool is_builtin = builtin != kBuiltinFilters.end();
    FilterOptions options(spec);
    Transform cut = is_builtin && builtin->handles_cut ? Transform()
                                                       : create_cut_transform(options, spec.may_read_stacks);
    Transform field = is_builtin && builtin->handles_field ? Transform() : create_field_transform(options);
    auto filter = is_builtin ? builtin->create(options) : load_plugin(options.get_unused_options());
    if (!filter) return filter;
    if (is_builtin) options.reject_unused_options();
    if (!options.get_status()) return forward_error(options.get_status());
    return prepend_transform(std::move(cut), prepend_transform(std::move(field), std::move(*filter)));
  }
};

bool is_builtin_filter(std::string_view name) {
  return std::ranges::find(kBuiltinFilters, name, &BuiltinFilter::name) != kBuiltinFilters.end();
}

FilterFactory::FilterFactory(std::shared_ptr<PluginSource> plugins)
    : state_(std::make_unique<State>(State{std::move(plugins)})) {}

FilterFactory::~FilterFactory() = default;

Result<std::shared_ptr<Filter>> FilterFactory::get_filter(const FilterSpec& spec) {
  auto& cache = state_->cache;
  auto entry = std::ranges::find(cache, spec, &State::CacheEntry::spec);
  if (entry == cache.end()) {
    auto filter = state_->create_filter(spec);
    if (!filter) return filter;
    size_t regex_filter_count = 0;
    for (auto other = cache.begin(); other != cache.end();) {
      TransformChain chain;
      other->filter->append_transforms(chain);
      const bool is_evicted =
          encode_value(other->spec).size() > kMaxCachedSpecBytes ||
          chain.max_steps_per_byte > kMaxCachedProgramSize ||
          (chain.max_steps_per_byte > 0 && ++regex_filter_count >= kMaxCachedRegexFilterCount);
      other = is_evicted ? cache.erase(other) : other + 1;
    }
    if (cache.size() == kMaxCachedFilterCount) cache.pop_back();
    entry = cache.insert(cache.end(), {spec, std::move(*filter)});
  }
  std::rotate(cache.begin(), entry, entry + 1);
  return cache.front().filter;
}

Result<std::shared_ptr<Filter>> FilterFactory::get_checked_filter(const FilterSpec& spec) {
  return get_filter(spec).and_then([](const std::shared_ptr<Filter>& filter) {
    return filter->check_options().map([&filter] { return filter; });
  });
}

void FilterFactory::stop_idle_plugins(TimePoint now) {
  if (state_->plugins) state_->plugins->stop_idle_plugins(now);
}

}  // namespace tgfs
