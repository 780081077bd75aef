#include "protocol/overlay/listing_merge.h"

#include <algorithm>
#include <functional>
#include <unordered_map>

namespace tgfs {
namespace {

// Names that several nodes have stay as they are, so that they merge with their equals on further nodes.
bool is_joinable(const ListingEntry& entry) { return entry.node_count == 1 && entry.names.width > 0; }

// Equal for entries that differ only in their numbers.
auto get_pattern(const ListingEntry& entry) {
  return std::tie(entry.attributes, entry.is_exclusive, entry.names.prefix, entry.names.suffix,
                  entry.names.width);
}

void sort_entries(std::vector<ListingEntry>& entries) {
  std::ranges::sort(entries, {}, [](const ListingEntry& entry) {
    return std::tuple(get_pattern(entry), entry.names.stride, entry.names.first);
  });
}

// With a cyclic placement, adjacent nodes have equal runs that start at adjacent numbers. They become one run
// for each cycle, unless those are more.
std::vector<ListingEntry> transpose_cycles(std::vector<ListingEntry> entries) {
  sort_entries(entries);
  std::vector<ListingEntry> transposed;
  for (auto begin = entries.begin(), end = begin; begin != entries.end(); begin = end) {
    const NameRun& first = begin->names;
    while (++end != entries.end() && get_pattern(*end) == get_pattern(*begin) &&
           end->names.stride == first.stride && end->names.count == first.count &&
           end->names.first == first.first + (end - begin)) {
    }
    if (end - begin < first.count) {
      std::move(begin, end, std::back_inserter(transposed));
      continue;
    }
    for (uint64_t cycle = 0; cycle < first.count; ++cycle) {
      NameRun& run = transposed.emplace_back(*begin).names;
      run.first += cycle * std::exchange(run.stride, 1);
      run.count = static_cast<uint32_t>(end - begin);
    }
  }
  return transposed;
}

bool extend_entry(ListingEntry& entry, const ListingEntry& next) {
  NameRun& run = entry.names;
  if (get_pattern(entry) != get_pattern(next) || run.stride != next.names.stride ||
      next.names.first != run.first + uint64_t{run.count} * run.stride ||
      next.names.count > UINT32_MAX - run.count)
    return false;
  run.count += next.names.count;
  return true;
}

void join_adjacent_runs(std::vector<ListingEntry>& entries) {
  const auto tail = std::stable_partition(entries.begin(), entries.end(), std::not_fn(is_joinable));
  std::vector<ListingEntry> runs =
      transpose_cycles({std::move_iterator(tail), std::move_iterator(entries.end())});
  entries.erase(tail, entries.end());
  sort_entries(runs);
  for (ListingEntry& run : runs) {
    if (&run == runs.data() || !extend_entry(entries.back(), run)) entries.push_back(std::move(run));
  }
}

}  // namespace

Result<std::vector<ListingEntry>> merge_listings(std::span<const std::string_view> states) {
  std::vector<ListingEntry> merged;
  std::unordered_map<std::string, size_t> indexes;
  for (const std::string_view state : states) {
    auto entries = decode_value<std::vector<ListingEntry>>(state);
    if (!entries) return entries;
    for (ListingEntry& entry : *entries) {
      std::string key;
      ByteWriter(key).write(entry.names, entry.attributes);
      const auto [position, is_new] = indexes.try_emplace(std::move(key), merged.size());
      if (is_new) {
        merged.push_back(std::move(entry));
      } else {
        merged[position->second].node_count += entry.node_count;
        merged[position->second].is_exclusive &= entry.is_exclusive;
      }
    }
  }
  join_adjacent_runs(merged);
  return merged;
}

}  // namespace tgfs
