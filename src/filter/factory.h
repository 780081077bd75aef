// Creates built-in filters and plug-ins by name.
#pragma once

#include <memory>
#include <string>

#include "filter/filter.h"

namespace tgfs {

// The source of filters that are not built in. plugin/plugin_directory.h implements it. No call blocks.
class PluginSource {
 public:
  virtual ~PluginSource() = default;

  // The filter's `check_options` tells whether the plug-in exists.
  virtual std::shared_ptr<Filter> create_filter(const FilterSpec& spec) = 0;
  virtual void stop_idle_plugins(TimePoint now) = 0;
};

// `plugin_cause` says why `name` is no plug-in either.
tl::unexpected<Error> make_unknown_filter_error(std::string_view name, std::string_view plugin_cause);

// A built-in filter hides a plug-in of the same name.
bool is_builtin_filter(std::string_view name);

class FilterFactory {
 public:
  // Without `plugins`, only the built-in filters exist.
  explicit FilterFactory(std::shared_ptr<PluginSource> plugins = nullptr);
  ~FilterFactory();

  // Called for every request, so it caches a bounded number of filters. Returns EINVAL, naming the cause, for
  // an unknown filter, an unknown option or a bad value. Filter::check_options finds those of a plug-in.
  Result<std::shared_ptr<Filter>> get_filter(const FilterSpec& spec);
  // As `get_filter`, but blocks until the options are checked.
  Result<std::shared_ptr<Filter>> get_checked_filter(const FilterSpec& spec);

  // Unloads the plug-ins that have not been used for some seconds. Call it at least each second.
  void stop_idle_plugins(TimePoint now);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tgfs
