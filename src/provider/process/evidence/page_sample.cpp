#include "provider/process/evidence/page_sample.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "provider/process/capture/memory_map.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

using Owner = MemoryBlock::Owner;

constexpr uint64_t kPageBytes = 4096;  // Divides every page size.
constexpr uint64_t kChunkBytes = 128 << 10;
constexpr size_t kSampledPageCount = 1024;
constexpr uint64_t kMaxLibraryBssBytes = 4 << 20;
constexpr size_t kMaxFollowedPageCount = 12;
constexpr size_t kMaxStateCount = 1024;
constexpr size_t kMinRewrittenPageCount = 2;

const re2::LazyRE2 kLibraryPath{R"(\.so(\.[^/]*)?$|/python3\.[^/]*$)"};
// A read of a device's mapping can have an effect.
const re2::LazyRE2 kMemoryDevicePath{"^/dev/(shm/|zero|hugepages/)"};

uint64_t digest_page(RemoteMemory& memory, const MemoryBlock& page) {
  const std::vector<uint64_t> words = read_resident_words(memory, page.start, page.end);
  return digest_values(std::span(words));
}

// Returns whether each of `digests` has changed.
bool update_part_digests(std::span<const uint64_t> words, std::span<uint16_t> digests) {
  const size_t part_size = words.size() / digests.size();
  bool has_changed = true;
  for (size_t index = 0; index < digests.size(); ++index) {
    const auto digest = static_cast<uint16_t>(digest_values(words.subspan(index * part_size, part_size)));
    has_changed &= std::exchange(digests[index], digest) != digest;
  }
  return has_changed;
}

}  // namespace

std::vector<MemoryBlock> list_writable_memory(const Process& process, const RangeSet& excluded_addresses) {
  const std::string directory = find_memory_directory(process);
  const std::string executable_path = process.read_link(directory + "exe");
  std::vector<MemoryBlock> regions;
  Mapping previous;
  for (const Mapping& mapping : parse_mappings(process.read_file(directory + "maps").value_or(""))) {
    // Zero-initialized variables follow their file, and the kernel merges them with the next anonymous
    // mapping.
    const bool is_bss =
        mapping.path.empty() && mapping.start == previous.end && !previous.is_shared &&
        (previous.path == executable_path || mapping.end - mapping.start <= kMaxLibraryBssBytes);
    const std::string path = is_bss ? previous.path : mapping.path;
    previous = mapping;
    if (!mapping.is_writable || RE2::PartialMatch(path, *kLibraryPath) ||
        (path.starts_with("/dev/") && !RE2::PartialMatch(path, *kMemoryDevicePath))) {
      continue;
    }
    const Owner owner = mapping.is_shared         ? Owner::kShared
                        : path == executable_path ? Owner::kGlobals
                                                  : Owner::kHeap;
    const RangeSet addresses = RangeSet::from_range(mapping.start, mapping.end) - excluded_addresses;
    for (const Range& range : addresses.get_ranges()) regions.push_back({range.begin, range.end, owner});
  }
  return regions;
}

std::vector<uint64_t> read_resident_words(RemoteMemory& memory, uint64_t start, uint64_t end) {
  std::vector<uint64_t> words((end - start) / sizeof(uint64_t));
  for (auto remainder = std::as_writable_bytes(std::span(words)); !remainder.empty();) {
    size_t size = memory.count_resident_bytes(start, remainder.size());
    if (size > 0) memory.read_bytes(start, remainder.first(size), PageAccess::kDirect);
    if (size == 0) size = memory.count_untouched_bytes(start, remainder.size());
    if (size == 0) size = std::min(remainder.size(), kPageBytes - start % kPageBytes);  // It is swapped out.
    start += size;
    remainder = remainder.subspan(size);
  }
  return words;
}

PageSample::PageSample(RemoteMemory& memory, std::vector<MemoryBlock> regions) {
  // Small regions, such as the program's variables, are taken whole, and large ones share what remains.
  std::ranges::stable_sort(regions, {}, [](const MemoryBlock& region) { return region.end - region.start; });
  add_pages(memory, regions, kSampledPageCount);
  std::ranges::copy_if(regions, std::back_inserter(shared_regions_),
                       [](const MemoryBlock& region) { return region.owner == Owner::kShared; });
}

void PageSample::add_pages(RemoteMemory& memory, std::span<const MemoryBlock> regions, size_t max_count) {
  std::set<uint64_t> sampled_addresses;
  for (const Page& page : pages_) sampled_addresses.insert(page.start);
  for (size_t index = 0; index < regions.size(); ++index) {
    const MemoryBlock& region = regions[index];
    const uint64_t stride = (1 + (region.end - region.start) / kChunkBytes / 64) * kChunkBytes;
    std::vector<uint64_t> addresses;
    for (uint64_t chunk = region.start; chunk < region.end; chunk += stride) {
      const uint64_t end = std::min(chunk + kChunkBytes, region.end);
      for (uint64_t address = chunk; address < end;) {
        const uint64_t resident_end = address + memory.count_resident_bytes(address, end - address);
        for (; address < resident_end; address += kPageBytes) addresses.push_back(address);
        if (address < end)
          address += std::max(kPageBytes, memory.count_untouched_bytes(address, end - address));
      }
    }
    std::erase_if(addresses, [&](uint64_t address) { return sampled_addresses.contains(address); });
    const size_t count = std::min(addresses.size(), (max_count - pages_.size()) / (regions.size() - index));
    for (size_t number = 0; number < count; ++number) {
      const uint64_t address = addresses[number * addresses.size() / count];
      Page& page =
          pages_.emplace_back(Page{{address, std::min(address + kPageBytes, region.end), region.owner}});
      page.digest = page.first_digest = digest_page(memory, page);
    }
  }
}

void PageSample::add_round(RemoteMemory& memory) {
  size_t private_count = 0;
  size_t shared_count = 0;
  size_t rewritten_count = 0;
  uint64_t state_digest = 0;
  for (Page& page : pages_) {
    const std::vector<uint64_t> words = read_resident_words(memory, page.start, page.end);
    const uint64_t previous_digest = std::exchange(page.digest, digest_values(std::span(words)));
    if (page.digest != previous_digest) {
      has_shared_change |= page.owner == Owner::kShared;
      has_changed_globals |= page.owner == Owner::kGlobals;
      if (page.owner != Owner::kShared && followed_addresses_.size() < kMaxFollowedPageCount)
        followed_addresses_.insert(page.start);
      const bool is_rewritten = page.owner != Owner::kShared && update_part_digests(words, page.part_digests);
      if (previous_digest != page.first_digest && page.digest != page.first_digest) {
        ++(page.owner == Owner::kShared ? shared_count : private_count);
        rewritten_count += is_rewritten ? 1 : 0;
      }
    }
    if (!followed_addresses_.contains(page.start)) continue;
    StateSample state{.position = page.start, .time = Clock::now()};
    for (const uint64_t word : words) state.words.push_back({state.words.size(), word});
    (page.owner == Owner::kGlobals ? global_values : heap_values).add_sample(round_count_, std::move(state));
    state_digest += page.digest;
  }
  ++round_count_;
  new_state_count = state_digests_.contains(state_digest) ? 0 : new_state_count + 1;
  if (state_digests_.size() < kMaxStateCount) state_digests_.insert(state_digest);
  computed_page_count = std::max(computed_page_count, private_count);
  const size_t previous_count = changed_page_count;
  changed_page_count = std::ranges::count_if(pages_, [](const Page& page) {
    return page.owner != Owner::kShared && page.digest != page.first_digest;
  });
  if (changed_page_count > previous_count) ++growth_round_count;
  if (rewritten_count >= kMinRewrittenPageCount) ++rewrite_round_count;
  if (shared_count > 0) ++shared_round_count;
  // After its first messages to a peer, Open MPI sends through pages that were not resident before.
  if (has_shared_change && shared_round_count <= 1) add_pages(memory, shared_regions_, 2 * kSampledPageCount);
}

size_t PageSample::count_bytes() const {
  constexpr size_t kNodeBytes = 48;
  return pages_.capacity() * sizeof(Page) + shared_regions_.size() * sizeof(MemoryBlock) +
         state_digests_.size() * kNodeBytes + global_values.count_bytes() + heap_values.count_bytes();
}

}  // namespace tgfs::process
