#include "filter/filter_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/common/parsing.h"

namespace tgfs {

std::optional<std::string_view> FilterOptions::get_text(std::string_view key) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) known_keys_.push_back(key);
  for (const auto& [name, value] : spec_.options) {
    if (name != key) continue;
    if (!value.empty()) return value;
    report_error(fmt::format("{} must not be empty", key));
  }
  return std::nullopt;
}

uint32_t FilterOptions::get_count(std::string_view key, uint32_t default_value, Bounds bounds) {
  const auto text = get_text(key);
  if (!text) return default_value;
  const auto value = parse_unsigned<uint32_t>(*text);
  if (value && *value >= bounds.min && *value <= bounds.max) return *value;
  report_error(
      fmt::format("{} must be an integer from {} to {}, got '{}'", key, bounds.min, bounds.max, *text));
  return default_value;
}

bool FilterOptions::get_flag(std::string_view key) {
  const std::string text(get_text(key).value_or("false"));
  bool value = false;
  if (!absl::SimpleAtob(text, &value))
    report_error(fmt::format("{} must be true or false, got '{}'", key, text));
  return value;
}

std::optional<LinePattern> FilterOptions::get_pattern(std::string_view key, bool ignores_case) {
  const auto text = get_text(key);
  if (!text) return std::nullopt;
  auto pattern = LinePattern::compile(*text, ignores_case);
  if (pattern) return std::move(*pattern);
  report_error(fmt::format("{}: {}", key, pattern.error().message));
  return std::nullopt;
}

void FilterOptions::report_error(std::string_view message) {
  if (status_) status_ = make_error(EINVAL, "filter '{}': {}", spec_.name, message);
}

FilterSpec FilterOptions::get_unused_options() const {
  FilterSpec unused{spec_.name, {}};
  for (const auto& option : spec_.options) {
    if (std::ranges::find(known_keys_, option.first) == known_keys_.end()) unused.options.push_back(option);
  }
  return unused;
}

void FilterOptions::reject_unused_options() {
  const FilterSpec unused = get_unused_options();
  if (unused.options.empty()) return;
  report_error(fmt::format("unknown option '{}' (the filter's options are {})", unused.options[0].first,
                           fmt::join(known_keys_, ", ")));
}

}  // namespace tgfs
