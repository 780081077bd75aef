// An ELF object as a process has loaded it, read from the process's memory.
#pragma once

#include <elf.h>

#include <string>
#include <vector>

#include "provider/unwind/machine_state.h"

namespace tgfs::unwind {

struct ElfImage {
  Elf64_Ehdr header{};
  std::vector<Elf64_Phdr> segments;
  std::string build_id;           // Hexadecimal. Empty if the object has none.
  uint64_t build_id_address = 0;  // Link-time.

  // Returns the first segment of `type`, or null.
  const Elf64_Phdr* find_segment(uint32_t type) const;
  // Returns the loadable segment that contains the link-time `address`, or null.
  const Elf64_Phdr* find_loaded_segment(uint64_t address) const;
  bool contains_code(uint64_t address) const;
  // The link-time address of the ELF header.
  uint64_t get_header_address() const;
  // Returns bytes that differ between most builds, and are equal for copies of a file.
  std::string serialize_headers() const;
};

// Returns nothing unless a 64-bit ELF header with a loadable segment is at `base_address`.
std::optional<ElfImage> read_elf_image(Memory& memory, uint64_t base_address);

struct LoaderSegment {
  uint64_t address = 0;
  uint64_t size = 0;  // 0 in a static program.
};

// Returns the writable segment of the dynamic loader, or nothing if its headers are unreadable. It holds the
// counter behind `dlpi_adds`, so its content never recurs after a dlopen.
std::optional<LoaderSegment> find_loader_segment(Memory& memory, std::string_view auxiliary_vector);

}  // namespace tgfs::unwind
