// Typed access to the options of a FilterSpec.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "base/selectors/options.h"
#include "filter/line_pattern.h"

namespace tgfs {

// After a bad value, a getter returns its default and `get_status` returns the first such error.
class FilterOptions {
 public:
  // Inclusive.
  struct Bounds {
    uint32_t min = 0;
    uint32_t max = 0;
  };

  // `spec` outlives this object and the strings that it returns.
  explicit FilterOptions(const FilterSpec& spec) : spec_(spec) {}

  // An empty value is an error.
  std::optional<std::string_view> get_text(std::string_view key);
  uint32_t get_count(std::string_view key, uint32_t default_value, Bounds bounds);
  // Accepts `true`, `false`, `yes`, `no`, `1` and `0`, in any case. The default is false.
  bool get_flag(std::string_view key);
  std::optional<LinePattern> get_pattern(std::string_view key, bool ignores_case = false);

  void report_error(std::string_view message);
  const Status& get_status() const { return status_; }
  // Returns the filter's name with the options that no getter has asked for.
  FilterSpec get_unused_options() const;
  // Reports an error if there is such an option.
  void reject_unused_options();

 private:
  const FilterSpec& spec_;
  std::vector<std::string_view> known_keys_;
  Status status_;
};

}  // namespace tgfs
