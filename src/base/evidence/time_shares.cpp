#include "base/evidence/time_shares.h"

#include <fmt/format.h>

#include <charconv>

#include "base/common/parsing.h"

namespace tgfs::evidence {

std::string format_time_shares(const TimeShares& shares) {
  std::string line(kTimeSharesPrefix);
  for (const auto& period : shares) {
    for (size_t index = 0; index < period.size(); ++index)
      line.append(1, index == 0 ? ' ' : '/').append(fmt::format_int(period[index]).c_str());
  }
  return line + '\n';
}

std::optional<TimeShares> parse_time_shares(std::string_view line) {
  TimeShares shares{};
  if (!consume_prefix(line, kTimeSharesPrefix)) return std::nullopt;
  for (auto& period : shares) {
    for (size_t index = 0; index < period.size(); ++index) {
      if (!consume_prefix(line, index == 0 ? " " : "/")) return std::nullopt;
      const auto [end, error] = std::from_chars(line.begin(), line.end(), period[index]);
      if (error != std::errc() || period[index] > get_max_permille(static_cast<TimeUse>(index)))
        return std::nullopt;
      line.remove_prefix(end - line.begin());
    }
  }
  return line.empty() ? std::optional(shares) : std::nullopt;
}

}  // namespace tgfs::evidence
