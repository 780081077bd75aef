// The `key=value` options of a selector.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/common/codec.h"
#include "base/common/file_types.h"
#include "base/common/time.h"

namespace tgfs {

enum class Format : uint8_t { kText, kJson, kDot, kFolded };

struct FilterSpec {
  std::string name = "classes";
  std::vector<std::pair<std::string, std::string>> options;  // Every option that GroupOptions does not name.
  bool may_read_stacks = true;  // Not encoded. A node server clears it for exported files.

  bool operator==(const FilterSpec&) const = default;
  TGFS_FIELDS(name, options)
};

struct Quorum {
  uint64_t member_count = 1;
  std::optional<double> percent;  // If set, replaces `member_count`.
  bool is_explicit = false;
};

// See job_survey.h.
enum class SurveyKind : uint8_t { kNone, kJobs, kStates, kJobsAndStates };

struct GroupOptions {
  FilterSpec filter;
  Format format = Format::kText;
  Duration timeout = std::chrono::seconds(5);
  Quorum quorum;
  uint64_t max_bytes = uint64_t{64} << 20;
  ByteRange range;  // `offset`, `length` and `tail`.
  bool has_offset = false;
  std::string where;              // Empty selects every member.
  bool skips_stragglers = false;  // The option stragglers=skip.
  // Not an option: the part of the open's `timeout` that the kernel's lookups of the path have used.
  Duration lookup_duration{};
  bool is_read_at_open = false;                // Not an option: the open has kReadAtOpenFlag.
  SurveyKind survey_kind = SurveyKind::kNone;  // Not an option: from the flags of the open.
  bool has_many_open_files = false;            // Not an option: the client of the open has.
  bool will_apply_open_flags = false;  // Not an option: the flags take further round trips within the open.
  uint64_t client_id = 0;              // Not an option: clients take turns under overload.

  bool needs_job_names() const {
    return survey_kind == SurveyKind::kJobs || survey_kind == SurveyKind::kJobsAndStates;
  }
  // Always leaves the open a third of `timeout`.
  void add_lookup_duration(Duration duration) {
    lookup_duration = std::min(lookup_duration + duration, timeout * 2 / 3);
  }
  // Returns the time for the trip that finds the members' files.
  Duration get_open_timeout() const {
    const Duration remaining = timeout - lookup_duration;
    return will_apply_open_flags ? remaining * 3 / 4 : remaining;
  }
};

inline constexpr Duration kMinTimeout = std::chrono::milliseconds(1);
inline constexpr Duration kMaxTimeout = std::chrono::hours(1);

// Parses `key=value` items with `%XX` escapes. Returns EINVAL for a bad value, and for options that are
// repeated or in conflict.
Result<GroupOptions> parse_options(std::span<const std::string_view> items);

}  // namespace tgfs
