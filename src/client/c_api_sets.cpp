// The C library's calls on sets of names.
#include "base/sets/name_set.h"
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
    const auto runs =
        *set == '\0' ? std::vector<tgfs::NameRun>() : tgfs::NameSet::parse(set).map(&tgfs::NameSet::get_runs);
    if (!runs) return tgfs::forward_error(runs);
    *number_count = 0;
    for (const tgfs::NameRun& run : *runs) {
      if (!run.prefix.empty() || !run.suffix.empty() || run.width != 1) {
        return tgfs::make_error(EDOM, "the name '{}' is not a plain number", get_name(run, 0));
      }
      *number_count += run.count;
    }
    auto* const numbers = static_cast<uint64_t*>(std::calloc(*number_count + 1, sizeof(uint64_t)));
    if (numbers == nullptr) throw std::bad_alloc();
    uint64_t* next = numbers;
    for (const tgfs::NameRun& run : *runs) {
      for (uint64_t index = 0; index < run.count; ++index) *next++ = run.first + index * run.stride;
    }
    return numbers;
  });
}

char* tgfs_fold_numbers(const uint64_t* numbers, size_t number_count) {
  return tgfs::run_api_call<char*>(nullptr, {}, [&]() -> tgfs::Result<char*> {
    std::vector<uint64_t> sorted(numbers, numbers + number_count);
    std::sort(sorted.begin(), sorted.end());
    if (!sorted.empty() && sorted.back() == UINT64_MAX)
      return tgfs::make_error(EDOM, "a number must be below {}", UINT64_MAX);
    tgfs::RangeSet ranges;
    for (const uint64_t number : sorted) ranges.insert(number);
    return tgfs::duplicate_string(tgfs::format_range_list(ranges));
  });
}
