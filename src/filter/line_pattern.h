// A regular expression in RE2 syntax that is matched against each line of a content.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "base/sets/range_set.h"
#include "filter/builtin/digest_index.h"

namespace re2 {
class RE2;
}

namespace tgfs {

class LinePattern {
 public:
  // Returns EINVAL with the cause for a bad `expression`.
  static Result<LinePattern> compile(std::string_view expression, bool ignores_case = false);

  // Returns the offsets of the first matching line, with its newline, from the line that starts at `offset`.
  std::optional<Range> find_line(std::string_view content, size_t offset) const;
  uint64_t get_max_steps_per_byte() const;
  // For stack files. Unless the expression contains ` #`, it sees each frame without its function's ID.
  void ignore_function_ids() { reads_stacks_ = true; }
  // As find_line at offset 0, but caches the answer by the digest of `content`: most members repeat a few
  // contents, and a digest is far cheaper than a search.
  std::optional<Range> find_first_line(std::string_view content);

 private:
  struct CacheEntry {
    Digest digest;
    std::optional<Range> line;
  };

  size_t find_match(std::string_view content, size_t offset) const;
  std::optional<Range> find_exact_line(std::string_view content, size_t offset) const;

  std::string literal_;                    // An expression without operators, which needs no automaton.
  std::shared_ptr<const re2::RE2> regex_;  // Null for a literal.
  bool reads_stacks_ = false;
  bool names_function_id_ = false;
  bool needs_single_lines_ = false;  // The expression may tell a line from a text of several lines.
  std::vector<CacheEntry> cache_;
  DigestIndex cache_index_;
};

}  // namespace tgfs
