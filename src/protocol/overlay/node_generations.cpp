#include "protocol/overlay/node_generations.h"

#include <algorithm>

#include "base/common/digest.h"
#include "base/sets/name_syntax.h"

namespace tgfs {

uint64_t compute_name_digest(std::string_view name) { return compute_digest(name).low; }

bool NodeGenerations::erase_number(std::map<uint64_t, RangeSet>& numbers_by_generation, uint64_t number) {
  const auto position = std::ranges::find_if(
      numbers_by_generation, [number](const auto& entry) { return entry.second.contains(number); });
  if (position == numbers_by_generation.end()) return false;
  position->second.erase(number);
  if (position->second.empty()) numbers_by_generation.erase(position);
  return true;
}

void NodeGenerations::set_generation(std::string_view name, uint64_t generation) {
  const NameParts parts = split_name(name);
  auto& numbers_by_generation = numbers_[Pattern(parts.prefix, parts.suffix, parts.digit_count)];
  if (!erase_number(numbers_by_generation, parts.value)) {
    ++name_count_;
    name_checksum_ += compute_name_digest(name);
  }
  numbers_by_generation[generation].insert(parts.value);
}

void NodeGenerations::erase_name(std::string_view name) {
  const NameParts parts = split_name(name);
  const auto position = numbers_.find(Pattern(parts.prefix, parts.suffix, parts.digit_count));
  if (position == numbers_.end() || !erase_number(position->second, parts.value)) return;
  --name_count_;
  name_checksum_ -= compute_name_digest(name);
  if (position->second.empty()) numbers_.erase(position);
}

NamesByGeneration NodeGenerations::list_names() const {
  NamesByGeneration names;
  for (const auto& [pattern, numbers_by_generation] : numbers_) {
    const auto& [prefix, suffix, digit_count] = pattern;
    for (const auto& [generation, numbers] : numbers_by_generation) {
      std::vector<NameRun>& runs = names[generation];
      for (const Range& range : numbers.get_ranges()) {
        runs.push_back({.prefix = prefix,
                        .suffix = suffix,
                        .width = get_width(range.begin, digit_count),
                        .first = range.begin,
                        .count = static_cast<uint32_t>(range.end - range.begin)});
      }
    }
  }
  return names;
}

}  // namespace tgfs
