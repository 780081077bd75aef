// A name below `jobs/` for one run of a job. A credential's gateway puts it in place of the job's name, which
// can later be that of another run, or an alias of another job.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/common/parsing.h"

namespace tgfs {

struct PinnedJob {
  static constexpr char kSeparator = '=';

  static std::optional<PinnedJob> parse(std::string_view text) {
    const size_t index = text.rfind(kSeparator);
    if (index == std::string_view::npos) return std::nullopt;
    return PinnedJob{std::string(text.substr(0, index)), parse_leading_number(text.substr(index + 1))};
  }

  std::string to_string() const { return fmt::format("{}{}{}", name, kSeparator, max_start_time_ms); }

  std::string name;
  uint64_t max_start_time_ms = 0;  // See JobRanks::start_time_ms.
};

}  // namespace tgfs
