#include "provider/arch/thread_pointer.h"

#include <algorithm>

namespace tgfs::arch {

uint64_t get_static_block_address(uint64_t thread_pointer, uint64_t offset) {
  return thread_pointer - offset;
}

uint64_t get_program_block_offset(const Elf64_Phdr& segment) {
  return segment.p_memsz + -(segment.p_vaddr + segment.p_memsz) % std::max<uint64_t>(segment.p_align, 1);
}

uint64_t get_block_table_offset() { return sizeof(uint64_t); }

}  // namespace tgfs::arch
