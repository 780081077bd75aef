#include "provider/values/expression.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <span>

#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/text.h"

namespace tgfs::values {
namespace {

using Wide = __int128_t;

constexpr size_t kMaxExpressionBytes = 1024;
constexpr size_t kMaxVariableCount = 16;
// No sum or difference of two subscripts overflows.
constexpr int64_t kMaxSubscript = int64_t{1} << 61;

bool is_name_character(char character) {
  const auto byte = static_cast<unsigned char>(character);
  return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || byte >= 0x80;
}

// Each method returns false at an error, and sets `expectation_` or `error_`.
class Parser {
 public:
  Parser(std::string_view text, IntegerReader read_integer)
      : text_(text), rest_(text), read_integer_(read_integer) {
    expression_.text = text;
  }

  Result<Expression> parse() && {
    if (parse_unary() && (skip_spaces().empty() || fail("`.NAME`, `[INDEX]` or `(INDEX)`")))
      return std::move(expression_);
    if (error_) return tl::unexpected(*error_);
    return make_error(EINVAL, "{} is not an expression: expected {} at offset {}", quote_json(text_),
                      expectation_, text_.size() - rest_.size());
  }

 private:
  bool fail(std::string_view expectation) {
    expectation_ = expectation;
    return false;
  }

  std::string_view skip_spaces() {
    while (rest_.starts_with(' ')) rest_.remove_prefix(1);
    return rest_;
  }

  bool consume(std::string_view token) {
    skip_spaces();
    return consume_prefix(rest_, token);
  }

  bool parse_unary() {
    if (consume("*")) {
      const bool is_valid = parse_unary();
      expression_.steps.push_back({Step::Kind::kDereference});
      return is_valid;
    }
    if (consume("(")) return parse_unary() && (consume(")") || fail("`)`")) && parse_suffixes();
    expression_.is_global = consume("::");
    if (!skip_spaces().empty() && is_digit(rest_.front())) return fail("a name");
    return parse_name() && parse_suffixes();
  }

  bool parse_suffixes() {
    for (bool is_valid = true; is_valid;) {
      if (consume(".") || consume("->") || (subscript_depth_ == 0 && consume("::")) || consume("%")) {
        is_valid = parse_name();
      } else if (consume("[")) {
        is_valid =
            skip_spaces().starts_with('"') || rest_.starts_with('\'') ? parse_key() : parse_subscripts(false);
        is_valid = is_valid && (consume("]") || fail("`]`"));
      } else if (consume("(")) {
        is_valid = parse_subscripts(true) && (consume(")") || fail("`)`"));
      } else {
        return true;
      }
    }
    return false;
  }

  // A name may have the arguments of a template, or be Python's `<locals>`.
  bool parse_name() {
    skip_spaces();
    size_t size = 0;
    for (int depth = 0; size < rest_.size(); ++size) {
      const char character = rest_[size];
      if (depth == 0 && character != '<' && !is_name_character(character)) break;
      depth += character == '<' ? 1 : character == '>' ? -1 : 0;
    }
    if (size == 0) return fail("a name");
    expression_.steps.push_back({Step::Kind::kName, std::string(rest_.substr(0, size))});
    rest_.remove_prefix(size);
    return true;
  }

  bool parse_key() {
    const size_t end = rest_.find(rest_.front(), 1);
    if (end == std::string_view::npos) return fail("a key with its closing quote");
    expression_.steps.push_back({Step::Kind::kKey, std::string(rest_.substr(1, end - 1))});
    rest_.remove_prefix(end + 1);
    return true;
  }

  bool parse_variable(Wide& value) {
    if (++variable_count_ > kMaxVariableCount) return fail("at most 16 variables in subscripts");
    const std::string_view start = rest_;
    Expression outer = std::exchange(expression_, {});
    const bool is_valid = parse_unary();
    Expression variable = std::exchange(expression_, std::move(outer));
    if (!is_valid) return false;
    variable.text = trim_text(start.substr(0, start.size() - rest_.size()));
    const Result<int64_t> integer = read_integer_(variable);
    if (!integer) error_ = integer.error();
    value = integer.value_or(0);
    return integer.has_value();
  }

  bool check_range(Wide value) {
    return (value <= kMaxSubscript && value >= -kMaxSubscript) || fail("a smaller integer");
  }

  bool parse_factor(Wide& value) {
    if (consume("-")) return parse_factor(value) && check_range(value = -value);
    if (consume("(")) return parse_sum(value) && (consume(")") || fail("`)`"));
    if (rest_.empty() || !(is_name_character(rest_.front()) || rest_.starts_with('*')))
      return fail("an integer or a slice");
    if (!is_digit(rest_.front())) return parse_variable(value) && check_range(value);
    int64_t literal = INT64_MAX;
    rest_.remove_prefix(std::from_chars(rest_.begin(), rest_.end(), literal).ptr - rest_.begin());
    return check_range(value = literal);
  }

  bool parse_product(Wide& value) {
    bool is_valid = parse_factor(value);
    for (Wide factor = 0; is_valid && consume("*");)
      is_valid = parse_factor(factor) && check_range(value *= factor);
    return is_valid;
  }

  // parse_factor consumes a minus sign.
  bool parse_sum(Wide& value) {
    bool is_valid = parse_product(value);
    for (Wide term = 0; is_valid && (consume("+") || rest_.starts_with('-'));)
      is_valid = parse_product(term) && check_range(value += term);
    return is_valid;
  }

  // Leaves `bound` empty if the slice omits it.
  bool parse_bound(std::optional<int64_t>& bound) {
    if (skip_spaces().find_first_of(":,])") == 0) return true;
    Wide value = 0;
    ++subscript_depth_;
    const bool is_valid = parse_sum(value);
    --subscript_depth_;
    bound = static_cast<int64_t>(value);
    return is_valid;
  }

  bool parse_subscripts(bool includes_limit) {
    Step step{Step::Kind::kSubscripts};
    do {
      Subscript subscript{.includes_limit = includes_limit};
      std::optional<int64_t> index_step;
      if (!parse_bound(subscript.first)) return false;
      subscript.is_slice = consume(":");
      if (!subscript.first && !subscript.is_slice) return fail("an integer or a slice");
      if (subscript.is_slice && (!parse_bound(subscript.limit) || (consume(":") && !parse_bound(index_step))))
        return false;
      subscript.step = index_step.value_or(1);
      if (subscript.step == 0) return fail("a step other than 0");
      step.subscripts.push_back(subscript);
    } while (consume(","));
    expression_.steps.push_back(std::move(step));
    return true;
  }

  const std::string_view text_;
  std::string_view rest_;
  const IntegerReader read_integer_;
  std::string_view expectation_;
  std::optional<Error> error_;
  Expression expression_;
  int subscript_depth_ = 0;  // Within a subscript, `::` belongs to a slice.
  size_t variable_count_ = 0;
};

}  // namespace

size_t Expression::count_leading_names() const {
  return std::ranges::find_if(steps, [](const Step& step) { return step.kind != Step::Kind::kName; }) -
         steps.begin();
}

Result<Expression> parse_expression(std::string_view text, IntegerReader read_integer) {
  if (text.size() > kMaxExpressionBytes)
    return make_error(ENAMETOOLONG, "an expression has at most {} bytes", kMaxExpressionBytes);
  return Parser(text, read_integer).parse();
}

size_t match_local_name(const Expression& expression, std::string_view qualified_name, bool ignores_case) {
  const std::vector<std::string_view> names = split_fields(qualified_name, '.');
  const auto is_equal = [&](std::string_view name, const Step& step) {
    return ignores_case ? absl::EqualsIgnoreCase({name.data(), name.size()}, step.text) : name == step.text;
  };
  size_t count = std::min(names.size(), expression.count_leading_names());
  while (
      !std::ranges::equal(std::span(names).last(count), std::span(expression.steps).first(count), is_equal))
    --count;
  return count;
}

Expression make_global_path(std::string_view text) {
  Expression expression{std::string(text), true};
  for (const std::string_view name : split_fields(text, '.'))
    expression.steps.push_back({Step::Kind::kName, std::string(name)});
  if (expression.steps.empty()) expression.steps.emplace_back();
  return expression;
}

}  // namespace tgfs::values
