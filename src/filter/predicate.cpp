#include "filter/predicate.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <compare>

#include "base/common/lines.h"
#include "filter/builtin/number.h"
#include "filter/line_pattern.h"

namespace tgfs {
namespace {

using Matcher = std::function<bool(std::string_view)>;

// An operator precedes those that are its prefix.
constexpr auto kOperators =
    std::to_array<std::string_view>({"!~", "~", "!=", "==", "=", "<=", "<", ">=", ">"});

Result<Matcher> create_pattern_matcher(std::string_view symbol, std::string_view operand, bool is_stack,
                                       uint64_t& max_steps_per_byte) {
  auto pattern = LinePattern::compile(operand);
  if (!pattern) return forward_error(pattern);
  if (is_stack) pattern->ignore_function_ids();
  max_steps_per_byte = pattern->get_max_steps_per_byte();
  return [pattern = std::move(*pattern), expects_match = symbol == "~"](std::string_view text) mutable {
    return pattern.find_first_line(text).has_value() == expects_match;
  };
}

// `symbol` is an element of kOperators.
Result<Matcher> create_comparison_matcher(std::string_view symbol, std::string_view operand,
                                          bool is_textual) {
  if (is_textual) {
    // Equality is usually textual: the job 12.1 is not the job 12.10.
    return [expected = std::string(operand), expects_equal = symbol != "!="](std::string_view text) {
      return (text == expected) == expects_equal;
    };
  }
  const Result<Number> bound = parse_number(operand);
  // parse_number reads only the first word.
  if (!bound || operand.find_first_of(" \t\r\n\v\f") != std::string_view::npos)
    return make_error(EINVAL, "operator '{}' needs a number, got '{}'", symbol, operand);
  return [symbol, bound = *bound](std::string_view text) {
    const Result<Number> value = parse_number(text);
    if (!value) return false;
    if (symbol.starts_with('=') || symbol == "!=") return (*value == bound) == (symbol != "!=");
    return *value == bound ? symbol.ends_with('=') : (*value < bound) == symbol.starts_with('<');
  };
}

// Whether `operand` continues with another comparison. As part of a text or a pattern, that would make `!=`,
// `!~` and `||` select every process.
bool has_second_comparison(std::string_view operand, bool is_pattern) {
  if (operand.find_first_of("~=<>&|") == std::string_view::npos) return false;
  static const RE2 kAfterPattern(
      R"((?i)\s&&|(^|[^\\\[])\|\||(&&|\|\||\s(and|or|&)\s)[\s(!]*(not\s+)?\w+\s*!?[~=<>])"
      R"(|[\s,;&|]\w+\s*(!?~|[!<>]=|==?\s*\w|[<>]\s*[\d.]+(e[+-]?\d+)?\s*$))",
      RE2::Latin1);
  static const RE2 kAfterText(R"(^[~=<>]|&&|\|\||[\s,;&|(]\w+\s*!?[~=<>])", RE2::Latin1);
  // The name of a C++ operator function is no comparison.
  std::string text(operand);
  RE2::GlobalReplace(&text, R"(operator\s*[!~=<>&|]+)", "operator");
  return RE2::PartialMatch(text, is_pattern ? kAfterPattern : kAfterText);
}

// Refuses an `operand` that no value can equal, since `!=` and `!~` would then select every process.
Status check_operand(std::string_view subject, std::string_view operand, bool is_equality) {
  static const RE2 kQuotedText(R"(".*"|'.*')", RE2::Latin1);
  static const RE2 kIntegerField("rank|pid|parent_pid|thread_count|rss_kb|virtual_kb|cpu_time_ms",
                                 RE2::Latin1);
  static const RE2 kInteger(R"(0|-?[1-9]\d*)", RE2::Latin1);
  if (RE2::FullMatch(operand, kQuotedText))
    return make_error(EINVAL, "a value has no quotes; to match a quote, use ~ and put it in brackets");
  if (is_equality && (subject == "node" || subject == "state" || subject == "scheduler_state") &&
      (operand.empty() || operand.find_first_of(",[") != std::string_view::npos))
    return make_error(EINVAL, "{} needs one value, got '{}'; match several with ~ or !~", subject, operand);
  if (is_equality && RE2::FullMatch(subject, kIntegerField) && !RE2::FullMatch(operand, kInteger))
    return make_error(EINVAL, "{} needs a number without leading zeros, got '{}'; select a set with @SET",
                      subject, operand);
  return {};
}

Result<Predicate> create_predicate(std::string_view expression) {
  const size_t position = std::min(expression.find_first_of("!~=<>"), expression.size());
  const std::string_view subject = trim_text(expression.substr(0, position));
  const bool has_spaced_operator = position > 0 && trim_text(expression.substr(position - 1, 1)).empty();
  expression.remove_prefix(position);
  const auto* symbol = std::ranges::find_if(
      kOperators, [&](std::string_view candidate) { return expression.starts_with(candidate); });
  if (subject.empty() || symbol == kOperators.end()) {
    return make_error(EINVAL, "expected stack~REGEX, or a status field, one of {} and a value",
                      fmt::join(kOperators, " "));
  }
  std::string_view operand = expression.substr(symbol->size());
  const bool is_pattern = symbol->ends_with('~');
  // In `stack~ at `, the spaces belong to the pattern.
  if (!is_pattern || has_spaced_operator) operand = trim_text(operand);
  if (subject == "stack" && !is_pattern) return make_error(EINVAL, "stack takes only the operators ~ and !~");
  if (has_second_comparison(operand, is_pattern)) {
    return make_error(EINVAL,
                      "where takes one comparison, but '{}' has another operator; to match it as text, use ~ "
                      "and put the operator in brackets, such as [=]",
                      operand);
  }
  const bool is_equality = symbol->starts_with('=') || *symbol == "!=";
  if (const Status status = check_operand(subject, operand, is_equality); !status)
    return forward_error(status);
  uint64_t max_steps_per_byte = 0;
  auto matcher = is_pattern
                     ? create_pattern_matcher(*symbol, operand, subject == "stack", max_steps_per_byte)
                     : create_comparison_matcher(*symbol, operand, is_equality && subject != "cpu_percent");
  if (!matcher) return forward_error(matcher);
  if (subject == "stack") return Predicate{"stack", std::move(*matcher), max_steps_per_byte};
  return Predicate{"status",
                   [field = std::string(subject), matches = std::move(*matcher)](std::string_view content) {
                     const auto value = find_field(content, field);
                     return value && matches(*value);
                   },
                   0, std::string(subject)};
}

}  // namespace

Result<Predicate> parse_predicate(std::string_view expression) {
  auto predicate = create_predicate(expression);
  if (!predicate) return make_error(EINVAL, "where='{}': {}", expression, predicate.error().message);
  return predicate;
}

}  // namespace tgfs
