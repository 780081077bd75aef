#include <algorithm>

#include "base/sets/name_set.h"
#include "base/sets/name_syntax.h"
#include "base/sets/name_table.h"
#include "fuzz_target.h"

namespace tgfs {
namespace {

// Inputs with longer numbers are only parsed: expanding millions of names would stall the search.
bool has_long_number(std::string_view input) {
  const auto matches = [](char character, bool /*unused*/) { return is_digit(character); };
  return std::search_n(input.begin(), input.end(), 4, true, matches) != input.end();
}

void check_round_trip(std::vector<std::string> names) {
  const NameSet set = NameSet::parse(fold_names(names)).value();
  std::vector<std::string> expanded = set.expand();
  std::ranges::sort(names);
  std::ranges::sort(expanded);
  require_property(expanded == names, "folding then expanding keeps every name");
  for (const std::string& name : names)
    require_property(set.contains(name), "a folded set contains its names");
}

}  // namespace

void run_fuzz_input(std::string_view input) {
  if (!input.empty() && input.find('\0') == std::string_view::npos) check_round_trip({std::string(input)});
  const auto set = NameSet::parse(input);
  if (!set || has_long_number(input) || std::ranges::count(input, '[') > 2) return;
  if (NameTable(set->get_runs()).size() > 500) return;
  const std::vector<std::string> names = set->expand();
  for (const std::string& name : names) require_property(set->contains(name), "a set contains its names");
  check_round_trip(names);
  if (const auto values = parse_range_list(input)) {
    require_property(parse_range_list(format_range_list(*values)) == values, "a range list round-trips");
  }
}

}  // namespace tgfs
