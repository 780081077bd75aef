// The `where` option: selects members by a file of their process when the group is opened.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

struct Predicate {
  std::string file_name;  // `status` or `stack`: beside a member that is a file, or inside a directory.
  std::function<bool(std::string_view content)> matches;  // Not for concurrent calls.
  uint64_t max_steps_per_byte = 0;                        // Of the regular expression of a `stack`.
  std::string field_name;  // The only field of a `status` that `matches` needs.
};

// Returns EINVAL with the cause for a bad expression.
Result<Predicate> parse_predicate(std::string_view expression);

}  // namespace tgfs
