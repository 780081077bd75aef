#include "filter/line_pattern.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "base/common/stack_formats.h"

namespace tgfs {
namespace {

constexpr size_t kMinCachedContentBytes = 256;
constexpr size_t kMaxCacheEntryCount = 256;

}  // namespace

Result<LinePattern> LinePattern::compile(std::string_view expression, bool ignores_case) {
  LinePattern pattern;
  if (!ignores_case && expression.find_first_of("\\^$.|?*+()[]{}\n") == std::string_view::npos) {
    pattern.literal_ = expression;
    return pattern;
  }
  RE2::Options options(RE2::Quiet);
  options.set_never_nl(true);
  options.set_never_capture(true);
  options.set_case_sensitive(!ignores_case);
  pattern.regex_ = std::make_shared<const RE2>(fmt::format("(?m){}", expression), options);
  if (!pattern.regex_->ok()) {
    // The error of the expression as written does not quote the added flag.
    return make_error(EINVAL, "invalid regular expression '{}': {}", expression,
                      RE2(std::string(expression), options).error());
  }
  return pattern;
}

size_t LinePattern::find_match(std::string_view content, size_t offset) const {
  if (!regex_) return content.find(literal_, offset);
  re2::StringPiece match;
  if (!regex_->Match(content, offset, content.size(), RE2::UNANCHORED, &match, 1)) {
    return std::string_view::npos;
  }
  return static_cast<size_t>(match.data() - content.data());
}

std::optional<Range> LinePattern::find_line(std::string_view content, size_t offset) const {
  if (offset >= content.size()) return std::nullopt;
  size_t position = find_match(content, offset);
  if (ignores_ordinals_ && regex_ && content.find(kOrdinalPrefix, offset) < position) {
    // With each ordinal on a line of its own, the offsets stay the same.
    position =
        std::min(position,
                 find_match(absl::StrReplaceAll(std::string(content), {{std::string(kOrdinalPrefix), "\n#"}}),
                            offset));
  }
  if (position == std::string_view::npos) return std::nullopt;
  const size_t begin = content.substr(0, position).rfind('\n') + 1;
  if (begin == content.size()) return std::nullopt;  // An empty match after the last newline.
  return Range{begin, std::min(content.find('\n', position), content.size() - 1) + 1};
}

std::optional<Range> LinePattern::find_first_line(std::string_view content) {
  if (content.size() < kMinCachedContentBytes) return find_line(content, 0);
  if (cache_.size() == kMaxCacheEntryCount) {
    cache_.clear();
    cache_index_ = {};
  }
  const Digest digest = compute_digest(content);
  const uint32_t index = cache_index_.find_or_insert(digest, cache_);
  if (index == cache_.size()) cache_.push_back({digest, find_line(content, 0)});
  return cache_[index].line;
}

}  // namespace tgfs
