// The C library's calls on sets of names.
#include <algorithm>

#include "base/sets/name_set.h"
#include "base/sets/printed_ranges.h"
#include "client/c_api.h"

namespace {

struct OwnedNames : tgfs_names {
  explicit OwnedNames(const std::vector<std::string>& expanded) : tgfs_names{} {
    for (const std::string& name : expanded) bytes.append(name.c_str(), name.size() + 1);
    const char* position = bytes.data();
    for (const std::string& name : expanded)
      pointers.push_back(std::exchange(position, position + name.size() + 1));
    name_count = pointers.size();
    names = pointers.data();
    byte_count = bytes.size();
  }

  std::string bytes;
  std::vector<const char*> pointers;
};

tgfs::RangeSet collect_numbers(std::vector<uint64_t> numbers) {
  if (!std::ranges::is_sorted(numbers)) std::ranges::sort(numbers);
  tgfs::RangeSet ranges;
  for (const uint64_t number : numbers) ranges.insert(number);
  return ranges;
}

tgfs::Result<tgfs::RangeSet> parse_numbers(std::string_view set) {
  if (set.empty()) return {};
  auto printed = tgfs::parse_printed_ranges(set);
  if (printed && printed->size() <= tgfs::NameSet::kMaxSize) return std::move(*printed);
  const auto runs = tgfs::NameSet::parse(set).map(&tgfs::NameSet::get_runs);
  if (!runs) return tgfs::forward_error(runs);
  std::vector<uint64_t> numbers;
  for (const tgfs::NameRun& run : *runs) {
    if (!run.prefix.empty() || !run.suffix.empty() || run.width != 1)
      return tgfs::make_error(EDOM, "the name '{}' is not a plain number", get_name(run, 0));
    for (uint64_t index = 0; index < run.count; ++index) numbers.push_back(run.first + index * run.stride);
  }
  return collect_numbers(std::move(numbers));
}

}  // namespace

tgfs_names* tgfs_expand_set(const char* set) {
  return tgfs::run_api_call<tgfs_names*>(nullptr, {set}, [&]() -> tgfs::Result<tgfs_names*> {
    if (*set == '\0') return new OwnedNames(std::vector<std::string>());
    return tgfs::NameSet::parse(set).map(
        [](const tgfs::NameSet& names) { return new OwnedNames(names.expand()); });
  });
}

void tgfs_free_names(tgfs_names* names) { delete static_cast<OwnedNames*>(names); }

char* tgfs_fold_set(const char* const* names, size_t name_count) {
  return tgfs::run_api_call<char*>(nullptr, {}, [&] {
    return tgfs::duplicate_string(tgfs::fold_names(std::vector<std::string>(names, names + name_count)));
  });
}

uint64_t* tgfs_expand_numbers(const char* set, size_t* number_count) {
  return tgfs::run_api_call<uint64_t*>(nullptr, {set, number_count}, [&]() -> tgfs::Result<uint64_t*> {
    const auto ranges = parse_numbers(set);
    if (!ranges) return tgfs::forward_error(ranges);
    *number_count = ranges->size();
    auto* const numbers = static_cast<uint64_t*>(std::malloc((*number_count + 1) * sizeof(uint64_t)));
    if (numbers == nullptr) throw std::bad_alloc();
    uint64_t* next = numbers;
    ranges->for_each([&next](uint64_t number) { *next++ = number; });
    return numbers;
  });
}

char* tgfs_fold_numbers(const uint64_t* numbers, size_t number_count) {
  return tgfs::run_api_call<char*>(nullptr, {}, [&]() -> tgfs::Result<char*> {
    if (std::count(numbers, numbers + number_count, UINT64_MAX) > 0)
      return tgfs::make_error(EDOM, "a number must be below {}", UINT64_MAX);
    return tgfs::duplicate_string(
        tgfs::format_range_list(collect_numbers({numbers, numbers + number_count})));
  });
}
