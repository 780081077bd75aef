#include "base/common/time.h"

#include <algorithm>
#include <array>

#include "base/common/parsing.h"
#include "base/common/text.h"

namespace tgfs {

std::string format_duration(Duration duration) {
  return fmt::format("{:.4g} s", std::chrono::duration<double>(duration).count());
}

Result<Duration> parse_duration(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 80;
  using Seconds = std::chrono::duration<double>;
  using Unit = std::pair<std::string_view, double>;
  constexpr std::array<Unit, 4> kSecondsByUnit{{{"ms", 0.001}, {"s", 1}, {"m", 60}, {"h", 3600}}};
  const size_t unit_begin = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto number = parse_unsigned<double>(text.substr(0, unit_begin));
  const auto* unit = std::ranges::find(kSecondsByUnit, text.substr(unit_begin), &Unit::first);
  if (!number || unit == kSecondsByUnit.end()) {
    return make_error(EINVAL, "duration '{}' is not a number with the unit ms, s, m or h",
                      escape_control_characters(text.substr(0, kMaxExcerptBytes)));
  }
  const Seconds duration(*number * unit->second);
  if (duration > std::chrono::years(1))
    return make_error(EINVAL, "duration '{}' exceeds one year",
                      escape_control_characters(text.substr(0, kMaxExcerptBytes)));
  return std::chrono::round<Duration>(duration);
}

}  // namespace tgfs
