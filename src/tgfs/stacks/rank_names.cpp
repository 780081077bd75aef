#include "tgfs/stacks/rank_names.h"

#include <algorithm>

#include "base/common/parallel.h"
#include "base/common/parsing.h"
#include "base/sets/name_set.h"
#include "client/client.h"

namespace tgfs::stacks {

constexpr uint64_t kFirstQualifiedValue = uint64_t{1} << 32;
constexpr size_t kMinParallelBytes = 16 << 10;

RangeSet RankNames::parse_set(const std::string& text) {
  if (auto ranks = parse_range_list(text)) return std::move(*ranks);
  RangeSet values;
  for (const std::string& name : client::expand_set(text).value_or(std::vector<std::string>())) {
    if (const auto rank = parse_range_list(name)) {
      values.insert(rank->front());
      continue;
    }
    const auto [entry, is_new] =
        values_by_name_.emplace(name, kFirstQualifiedValue + qualified_names_.size());
    if (is_new) qualified_names_.push_back(name);
    values.insert(entry->second);
  }
  return values;
}

std::vector<RangeSet> RankNames::parse_sets(const std::vector<std::string_view>& texts) {
  std::vector<RangeSet> sets(texts.size());
  const bool is_long = std::ranges::any_of(texts, [](auto text) { return text.size() >= kMinParallelBytes; });
  (is_long ? run_in_parallel : run_serially)(
      texts.size(), [&](size_t index) { sets[index] = parse_range_list(texts[index]).value_or(RangeSet()); });
  for (size_t index = 0; index < texts.size(); ++index) {
    if (sets[index].empty()) sets[index] = parse_set(std::string(texts[index]));
  }
  return sets;
}

std::string RankNames::format_set(const RangeSet& values) const {
  if (qualified_names_.empty()) return format_range_list(values);
  std::vector<std::string> names;
  values.for_each([&](uint64_t value) {
    names.push_back(value < kFirstQualifiedValue ? std::to_string(value)
                                                 : qualified_names_[value - kFirstQualifiedValue]);
  });
  return fold_names(names);
}

uint64_t RankNames::get_rank(uint64_t value) const {
  if (value < kFirstQualifiedValue) return value;
  const std::string& name = qualified_names_[value - kFirstQualifiedValue];
  return parse_leading_number(name.substr(name.rfind('/') + 1));
}

}  // namespace tgfs::stacks
