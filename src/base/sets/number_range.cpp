#include "base/sets/number_range.h"

#include <charconv>
#include <optional>

#include "base/common/parsing.h"
#include "base/sets/name_syntax.h"

namespace tgfs {
namespace {

struct Number {
  uint64_t value = 0;
  uint8_t digit_count = 0;
};

struct RangeTokens {
  Number first;
  Number last;
  Number step{.value = 1};
};

bool consume_number(std::string_view& text, Number& number) {
  const auto size = static_cast<size_t>(
      std::from_chars(text.data(), text.data() + text.size(), number.value).ptr - text.data());
  number.digit_count = static_cast<uint8_t>(size);
  text.remove_prefix(size);
  return size > 0 && size <= kMaxDigitCount;
}

std::optional<RangeTokens> tokenize_range(std::string_view text) {
  RangeTokens tokens;
  if (!consume_number(text, tokens.first)) return std::nullopt;
  tokens.last = tokens.first;
  if (consume_prefix(text, "-")) {
    if (!consume_number(text, tokens.last)) return std::nullopt;
    const bool has_step =
        consume_prefix(text, "/") || consume_prefix(text, "%2F") || consume_prefix(text, "%2f");
    if (has_step && !consume_number(text, tokens.step)) return std::nullopt;
  }
  return text.empty() ? std::optional(tokens) : std::nullopt;
}

}  // namespace

bool has_range_syntax(std::string_view text) { return tokenize_range(text).has_value(); }

Result<NumberRange> parse_number_range(std::string_view text) {
  const auto tokens = tokenize_range(text);
  if (!tokens) {
    return make_error(EINVAL, "range {} is not N, A-B or A-B/STEP with numbers of at most {} digits",
                      quote_excerpt(text), kMaxDigitCount);
  }
  const auto& [first, last, step] = *tokens;
  if (last.value < first.value) return make_error(EINVAL, "range '{}' ends before its start", text);
  if (step.value == 0 || step.value > UINT32_MAX) {
    return make_error(EINVAL, "the step of range '{}' must be from 1 to {}", text, UINT32_MAX);
  }
  const uint8_t width = get_width(first.value, first.digit_count);
  if (count_digits(last.value, width) != last.digit_count) {
    return make_error(EINVAL, "the bounds of range '{}' differ in zero padding", text);
  }
  return NumberRange{first.value, last.value, static_cast<uint32_t>(step.value), width};
}

}  // namespace tgfs
