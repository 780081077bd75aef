// Creates built-in filters and plug-ins by name.
#pragma once

#include <memory>
#include <string>

#include "filter/filter.h"

namespace tgfs {

// Where plug-ins run. journal/plugin-isolation.md compares the options.
enum class PluginIsolation : uint8_t {
  kProcess,  // In a child process.
  // In the daemon, under signal handlers. This needs no PID and is faster, but does not
  // contain memory corruption, so use it only where a child process is not possible.
  kFaultGuard,
  // For node servers: those of a large simulated cluster cannot each have a child within kernel.pid_max.
  kProcessUnlessPidsAreScarce,
};

// A built-in filter hides a plug-in of the same name.
bool is_builtin_filter(std::string_view name);

class FilterFactory {
 public:
  // Plug-ins load only from `plugin_directory`; an empty string allows none.
  explicit FilterFactory(std::string plugin_directory = {},
                         PluginIsolation isolation = PluginIsolation::kProcess);
  ~FilterFactory();

  // Called for every request, so it caches a bounded number of filters. Returns EINVAL, naming the cause, for
  // an unknown filter, an unknown option or a bad value.
  Result<std::shared_ptr<Filter>> get_filter(const FilterSpec& spec);

  // Unloads the plug-ins that have not been used for some seconds. Call it at least each second.
  void stop_idle_plugins(TimePoint now);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tgfs
