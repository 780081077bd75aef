// Creates built-in filters and plug-ins by name.
#pragma once

#include <memory>
#include <string>

#include "filter/filter.h"

namespace tgfs {

class FilterFactory {
 public:
  // Plug-ins load only from `plugin_directory`; an empty string allows none.
  explicit FilterFactory(std::string plugin_directory = {});
  ~FilterFactory();

  // Called for every request, so it caches a bounded number of filters. Returns EINVAL, naming the cause, for
  // an unknown filter, an unknown option or a bad value.
  Result<std::shared_ptr<Filter>> get_filter(const FilterSpec& spec);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tgfs
