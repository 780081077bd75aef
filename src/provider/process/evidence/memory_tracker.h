// Changes in a process's writable memory. Only resident pages are read, so there is no I/O and the process
// gets no new page.
#pragma once

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/sets/range_set.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/evidence/state_history.h"
#include "provider/python/heap_digest.h"
#include "provider/unwind/unwinder.h"

namespace tgfs::process {

struct MemoryBlock {
  enum class Owner : uint8_t { kProgram, kLibrary, kShared };

  uint64_t start = 0;
  uint64_t end = 0;
  Owner owner = Owner::kProgram;
  uint64_t digest = 0;
  bool is_file_content = false;  // A page that is not resident still has its data.

  bool operator==(const MemoryBlock&) const = default;
};

struct ThreadMemory {
  RangeSet addresses;
  std::set<uint64_t> stack_pointers;  // Below each are the frames of earlier calls.
};

// Returns the writable memory without `thread_memory`, without devices, and without the variables of
// communication libraries and of the interpreter, which count their own polls.
std::vector<MemoryBlock> list_writable_memory(const Process& process, const ThreadMemory& thread_memory);

// A page that is not resident gives zeros.
std::vector<uint64_t> read_resident_words(RemoteMemory& memory, uint64_t start, uint64_t end);
// Returns the first MiB of each writable segment of `file`.
std::vector<uint64_t> read_variable_words(RemoteMemory& memory, const unwind::LoadedFile& file);

// A sample of up to 1,024 pages. It can show progress cheaply, but not its absence.
class PageSample {
 public:
  PageSample(RemoteMemory& memory, std::vector<MemoryBlock> regions);

  void add_round(RemoteMemory& memory);
  size_t count_bytes() const {
    return pages_.capacity() * sizeof(Page) + shared_regions_.size() * sizeof(MemoryBlock);
  }

  size_t computed_page_count = 0;   // The most private pages that got a new content in one round.
  size_t changed_page_count = 0;    // The private pages that differ from the first round.
  uint32_t shared_round_count = 0;  // In which a shared page got a new content.
  bool has_shared_change = false;   // Also a change back and forth.

 private:
  struct Page : MemoryBlock {
    uint64_t first_digest = 0;
  };

  // Adds resident pages of `regions`, which are sorted by size, until the sample has `max_count` at most.
  void add_pages(RemoteMemory& memory, std::span<const MemoryBlock> regions, size_t max_count);

  std::vector<Page> pages_;
  std::vector<MemoryBlock> shared_regions_;
};

// Compares all writable memory in successive passes. The few blocks that change become volatile: they are
// read with each sample of a thread, and so are part of its state. Each new set of them starts an epoch.
class MemoryVerifier {
 public:
  explicit MemoryVerifier(const std::optional<python::HeapDigester>& digester) : digester_(digester) {}

  // Starts or continues a pass, before the samples of `round`, and pauses it at `deadline`.
  void continue_pass(RemoteMemory& memory, std::vector<MemoryBlock> regions, uint32_t round,
                     TimePoint deadline);
  // A page that is never resident during a pass can change between two passes, but only after a page fault.
  // `fault_count` is that of the process, after each call of `continue_pass`.
  void check_page_faults(uint64_t fault_count) {
    has_new_fault_ |= std::exchange(fault_count_, fault_count).value_or(fault_count) != fault_count;
  }
  std::vector<StateWord> read_volatile_words(RemoteMemory& memory) const;

  // Whether more memory has changed than can be volatile, or memory that may have changed is unreadable.
  bool has_overflowed() const { return has_overflowed_ || (has_hidden_page_ && has_new_fault_); }
  // Returns the first round of the current epoch, or nothing during the first pass.
  std::optional<uint32_t> get_epoch() const { return epoch_; }
  // Only volatile blocks have changed from the start of the epoch to the start of this round.
  uint32_t get_verified_round() const { return verified_round_; }
  size_t count_bytes() const { return (regions_.size() + 2 * blocks_.size()) * sizeof(MemoryBlock); }

 private:
  uint64_t digest_block(RemoteMemory& memory, const MemoryBlock& block);
  void append_parts(const MemoryBlock& block);
  uint64_t get_min_block_bytes() const;

  std::optional<python::HeapDigester> digester_;
  std::vector<MemoryBlock> regions_;
  std::vector<MemoryBlock> blocks_;  // A digest of 0 is not computed yet.
  std::vector<MemoryBlock> volatile_blocks_;
  std::set<uint64_t> poll_counter_addresses_;  // Of an MPI library, in `volatile_blocks_`.
  size_t next_index_ = 0;
  uint32_t pass_round_ = 0;
  uint32_t verified_round_ = 0;
  uint32_t epoch_count_ = 0;
  std::optional<uint32_t> epoch_;
  std::optional<uint64_t> fault_count_;
  bool has_new_fault_ = false;  // Since the first pass began.
  bool has_hidden_page_ = false;
  bool has_overflowed_ = false;
};

}  // namespace tgfs::process
