// Changes in a bounded sample of a process's pages.
#pragma once

#include "provider/process/capture/memory_map.h"
#include "provider/process/process.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// Reads only pages that were resident at the first round and still are, so it causes no I/O and allocates no
// page.
class MemoryTracker {
 public:
  enum class Scope : uint8_t {
    kData,     // Variables and heaps, without the stacks.
    kLibrary,  // The variables of an MPI library, which every test of a request changes.
    kShared    // Shared memory, through which the ranks of a node exchange messages.
  };

  explicit MemoryTracker(Scope scope) : scope_(scope) {}

  // `stack_pointers` identify the mappings that are stacks.
  void add_round(const Process& process, unwind::Memory& memory, std::span<const uint64_t> stack_pointers);

  bool has_change() const { return has_change_; }
  // Returns the number of pages that got a new content, which they never had before, in the last round.
  size_t get_novel_page_count() const { return novel_page_count_; }

 private:
  struct Page {
    uint64_t address = 0;
    std::array<uint32_t, 4> digests{};  // Of its latest distinct contents, the newest first.
  };

  void select_pages(const Process& process, unwind::Memory& memory, const FileDescriptor& page_map,
                    std::span<const uint64_t> stack_pointers);
  bool is_in_scope(const Mapping& mapping) const;

  Scope scope_;
  std::vector<Page> pages_;
  uint32_t round_count_ = 0;
  size_t novel_page_count_ = 0;
  bool has_change_ = false;
};

}  // namespace tgfs::process
