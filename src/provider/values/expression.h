// The expressions that name the files of `values/` and `summaries/`, in any source language.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs::values {

// An index, which is `first`, or a slice.
struct Subscript {
  std::optional<int64_t> first;
  bool is_slice = false;
  std::optional<int64_t> limit;
  int64_t step = 1;
  bool includes_limit = false;  // As in Fortran's parentheses.

  bool operator==(const Subscript&) const = default;
};

struct Step {
  enum class Kind : uint8_t { kName, kDereference, kSubscripts, kKey };

  Kind kind = Kind::kName;
  std::string text;  // Of kName and kKey.
  std::vector<Subscript> subscripts;

  bool operator==(const Step&) const = default;
};

struct Expression {
  std::string text;
  bool is_global = false;   // No local variable hides the name.
  std::vector<Step> steps;  // In the order of their evaluation. The first is a name.

  // Returns the number of names before any other step.
  size_t count_leading_names() const;
};

// Returns the value of a variable in a subscript, such as `n` in `p[0:n-1]`.
using IntegerReader = absl::FunctionRef<Result<int64_t>(const Expression&)>;

// Returns EINVAL with the offset of the error. `::`, `->` and `%` mean the same as a dot.
Result<Expression> parse_expression(std::string_view text, IntegerReader read_integer);

// Returns how many leading names of `expression` select the local variable `qualified_name`, or 0. The names
// may omit its outer scopes, or all.
size_t match_local_name(const Expression& expression, std::string_view qualified_name, bool ignores_case);

// For `globals/NAME`, where any text between two dots is a name.
Expression make_global_path(std::string_view text);

}  // namespace tgfs::values
