// Digests of an interpreter's memory that are equal whenever the program has the same objects.
#pragma once

#include <cstdint>
#include <span>

#include "provider/python/layout.h"

namespace tgfs::python {

// An interpreter never returns to the same bytes: it reuses blocks in another order, and counts the
// executions of instructions and the changes of dictionaries. A digest leaves out those counters, all
// addresses on the heap, and the free blocks of the small-object allocator.
class HeapDigester {
 public:
  // No pool of the allocator crosses a multiple of this.
  static constexpr size_t kAlignmentBytes = 16384;
  // A code object that starts this far before a range is recognized.
  static constexpr size_t kPrefixBytes = 4096;

  HeapDigester(const Interpreter& interpreter, unwind::Memory& memory);

  // `words` has kPrefixBytes before the range, and then the range, and is overwritten. The sum of the digests
  // of several ranges does not depend on which of them holds a small object, except for a container with
  // several owners: its reference count shows that a reference has moved to an equal container.
  uint64_t digest_range(std::span<uint64_t> words, uint64_t start_address) const;

 private:
  void mask_words(std::span<uint64_t> words) const;
  // Clears the pool at the start of `words`. Returns 0 if there is none.
  uint64_t consume_pool(std::span<uint64_t> words, uint64_t address) const;
  // Whether the masked `block` is an instance of a class or a nonempty built-in container, with several
  // owners.
  bool is_shared_container(std::span<const uint64_t> block) const;

  Interpreter interpreter_;
  uint64_t dict_type_address_ = 0;
};

}  // namespace tgfs::python
