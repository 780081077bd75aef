#include "filter/line_pattern.h"

#include <re2/re2.h>

#include <algorithm>

#include "base/common/function_ids.h"
#include "base/common/lines.h"
#include "base/common/memory_budget.h"
#include "base/common/parsing.h"

namespace tgfs {
namespace {

constexpr size_t kMinCachedContentBytes = 256;
constexpr size_t kMaxCacheEntryCount = 256;

constexpr size_t kMaxExpressionBytes = size_t{512} << 10;
constexpr uint64_t kMaxUnicodeClassCount = 2048;
constexpr uint64_t kMaxTotalRepeatCount = 200'000;
constexpr uint64_t kBytesPerInstruction = 16;

// RE2 limits the size of a program, but not the time and memory that it takes to get there.
Status check_expression_size(std::string_view expression) {
  if (expression.size() > kMaxExpressionBytes)
    return make_error(EINVAL, "a regular expression has at most {} bytes, got {}", kMaxExpressionBytes,
                      expression.size());
  uint64_t class_count = 0;
  uint64_t repeat_count = 0;
  for (size_t index = 0; index + 1 < expression.size(); ++index) {
    const std::string_view rest = expression.substr(index + 1);
    if (expression[index] == '\\') {
      class_count += rest[0] == 'p' || rest[0] == 'P' ? 1 : 0;
      index += rest.starts_with("x{") ? 2 : 1;
    } else if (expression[index] == '-') {
      class_count += rest.starts_with("\\x{") || static_cast<unsigned char>(rest[0]) >= 0x80 ? 1 : 0;
    } else if (expression[index] == '{') {
      // The larger bound of `{N}`, `{N,}` or `{N,M}`. RE2 refuses one above 1,000.
      const std::string_view bounds = rest.substr(0, rest.find_first_not_of("0123456789,"));
      const auto parse_bound = [](std::string_view text) {
        return parse_unsigned<uint16_t>(text).value_or(0);
      };
      repeat_count += std::max(parse_bound(bounds.substr(0, bounds.find(','))),
                               parse_bound(bounds.substr(bounds.find(',') + 1)));
    }
  }
  if (class_count <= kMaxUnicodeClassCount && repeat_count <= kMaxTotalRepeatCount) return {};
  return make_error(
      EINVAL, "a regular expression has at most {} Unicode classes and {} counted repetitions, got {} and {}",
      kMaxUnicodeClassCount, kMaxTotalRepeatCount, class_count, repeat_count);
}

}  // namespace

Result<LinePattern> LinePattern::compile(std::string_view expression, bool ignores_case) {
  LinePattern pattern;
  pattern.names_function_id_ = expression.find(kFunctionIdPrefix) != std::string_view::npos;
  if (!ignores_case && expression.find_first_of("\\^$.|?*+()[]{}\n") == std::string_view::npos) {
    pattern.literal_ = expression;
    return pattern;
  }
  if (const Status status = check_expression_size(expression); !status) return forward_error(status);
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
  auto memory = reserve_memory(get_process_budget(), pattern.get_max_steps_per_byte() * kBytesPerInstruction,
                               MemoryUse::kLongLivedControl);
  if (!memory) return forward_error(memory);
  pattern.regex_ = attach_reservation(std::move(pattern.regex_), std::move(*memory));
  for (const char* construct : {"\\A", "\\z", "\\C", "(?"})
    pattern.needs_single_lines_ |= expression.find(construct) != std::string_view::npos;
  return pattern;
}

uint64_t LinePattern::get_max_steps_per_byte() const { return regex_ ? regex_->ProgramSize() : 0; }

size_t LinePattern::find_match(std::string_view content, size_t offset) const {
  if (!regex_) return content.find(literal_, offset);
  if (needs_single_lines_) {
    for (std::string_view rest = content.substr(offset); !rest.empty();) {
      const size_t position = content.size() - rest.size();
      if (RE2::PartialMatch(take_line(rest), *regex_)) return position;
    }
    return std::string_view::npos;
  }
  re2::StringPiece match;
  if (!regex_->Match(content, offset, content.size(), RE2::UNANCHORED, &match, 1)) {
    return std::string_view::npos;
  }
  return static_cast<size_t>(match.data() - content.data());
}

std::optional<Range> LinePattern::find_line(std::string_view content, size_t offset) const {
  if (!reads_stacks_) return find_exact_line(content, offset);
  if (content.starts_with(kFunctionIdHeader)) offset = std::max(offset, kFunctionIdHeader.size());
  if (names_function_id_ || content.find('#', offset) == std::string_view::npos)
    return find_exact_line(content, offset);
  std::string_view rest = content.substr(offset);
  const std::string names = remove_function_ids(rest);
  const std::optional<Range> line = find_exact_line(names, 0);
  if (!line) return std::nullopt;
  for (auto count = std::ranges::count(std::string_view(names).substr(0, line->begin), '\n'); count > 0;
       --count)
    take_line(rest);
  const size_t begin = content.size() - rest.size();
  take_line(rest);
  return Range{begin, content.size() - rest.size()};
}

std::optional<Range> LinePattern::find_exact_line(std::string_view content, size_t offset) const {
  if (offset >= content.size()) return std::nullopt;
  const size_t position = find_match(content, offset);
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
