// The layout of thread-local storage around the thread pointer.
#pragma once

#include <elf.h>

#include <cstdint>

namespace tgfs::arch {

// `offset` is the distance of a block that exists from the thread's start.
uint64_t get_static_block_address(uint64_t thread_pointer, uint64_t offset);
// Returns that distance for the executable, whose PT_TLS segment is `segment`.
uint64_t get_program_block_offset(const Elf64_Phdr& segment);
// Of the pointer to the table of all blocks (the DTV).
uint64_t get_block_table_offset();

}  // namespace tgfs::arch
