// Changes in a sample of a process's writable memory. Only resident pages are read, so there is no I/O and
// the process gets no new page.
#pragma once

#include <array>
#include <set>
#include <vector>

#include "base/sets/range_set.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/evidence/state_history.h"

namespace tgfs::process {

struct MemoryBlock {
  enum class Owner : uint8_t { kHeap, kGlobals, kShared };  // kGlobals are the variables of the executable.

  uint64_t start = 0;
  uint64_t end = 0;
  Owner owner = Owner::kHeap;
};

// Returns the writable memory without `excluded_addresses`, without devices, and without the variables of
// libraries and of the interpreter, which count their own polls.
std::vector<MemoryBlock> list_writable_memory(const Process& process, const RangeSet& excluded_addresses);

// A page that is not resident gives zeros.
std::vector<uint64_t> read_resident_words(RemoteMemory& memory, uint64_t start, uint64_t end);

// A sample of up to 1,024 pages. It can show progress, but not its absence.
class PageSample {
 public:
  PageSample(RemoteMemory& memory, std::vector<MemoryBlock> regions);

  void add_round(RemoteMemory& memory);
  size_t count_bytes() const;

  size_t computed_page_count = 0;   // The most private pages that got a new content in one round.
  size_t changed_page_count = 0;    // The private pages that differ from the first round.
  uint32_t growth_round_count = 0;  // In which that count has grown.
  uint32_t shared_round_count = 0;  // In which a shared page got a new content.
  // In which every part of several private pages got a new content, as buffers do, but no allocator's pools.
  uint32_t rewrite_round_count = 0;
  bool has_shared_change = false;  // Also a change back and forth.
  // The words of the first few private pages that have changed, from that change on.
  ValueHistory global_values;
  ValueHistory heap_values;
  bool has_changed_globals = false;
  uint32_t new_state_count = 0;  // The latest rounds in which these pages together had a new content.

 private:
  struct Page : MemoryBlock {
    uint64_t digest = 0;
    uint64_t first_digest = 0;
    std::array<uint16_t, 16> part_digests{};  // At its last change.
  };

  // Adds resident pages of `regions`, which are sorted by size, until the sample has `max_count` at most.
  void add_pages(RemoteMemory& memory, std::span<const MemoryBlock> regions, size_t max_count);

  std::vector<Page> pages_;
  std::vector<MemoryBlock> shared_regions_;
  std::set<uint64_t> followed_addresses_;  // Of the pages in `global_values` and `heap_values`.
  std::set<uint64_t> state_digests_;       // Of those pages.
  uint32_t round_count_ = 0;
};

}  // namespace tgfs::process
