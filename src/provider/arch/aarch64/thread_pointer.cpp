#include "provider/arch/thread_pointer.h"

#include <algorithm>

namespace tgfs::arch {

uint64_t get_static_block_address(uint64_t thread_pointer, uint64_t offset) {
  return thread_pointer + offset;
}

uint64_t get_program_block_offset(const Elf64_Phdr& segment) {
  constexpr uint64_t kControlBlockBytes = 16;
  return kControlBlockBytes + (segment.p_vaddr - kControlBlockBytes) % std::max<uint64_t>(segment.p_align, 1);
}

uint64_t get_block_table_offset() { return 0; }

}  // namespace tgfs::arch
