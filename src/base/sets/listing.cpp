#include "base/sets/listing.h"

#include <algorithm>

namespace tgfs {

void Listing::add_run(NameRun names, Attributes attributes) {
  const size_t end_index = size() + names.count;
  runs_.push_back({std::move(names), attributes, end_index});
}

void Listing::escape_names() {
  for (Run& run : runs_) {
    if (run.names.prefix.starts_with('@')) run.names.prefix.insert(0, 1, '@');
  }
}

DirectoryEntry Listing::get_entry(size_t index) const {
  const Run& run = *std::ranges::upper_bound(runs_, index, {}, &Run::end_index);
  return {get_name(run.names, static_cast<uint32_t>(index + run.names.count - run.end_index)),
          run.attributes};
}

size_t Listing::get_run_end(size_t index) const {
  return std::ranges::upper_bound(runs_, index, {}, &Run::end_index)->end_index;
}

uint64_t Listing::count_storage_bytes() const {
  uint64_t byte_count = runs_.capacity() * sizeof(Run);
  for (const Run& run : runs_) byte_count += run.names.prefix.size() + run.names.suffix.size();
  return byte_count;
}

}  // namespace tgfs
