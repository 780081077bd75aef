// In a reader process: the contents of a section as one array, whose pages arrive when they are first
// accessed.
//
// libdw needs each section in contiguous memory, and accesses only the units that it is asked about. So the
// array starts inaccessible, and a handler of SIGSEGV asks the daemon for the page. The handler makes only
// system calls.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {

inline constexpr size_t kMaxPageRequestBytes = size_t{512} << 10;

// A message to the daemon, whose reply has the bytes. Any other message starts with another byte than 0.
struct PageRequest {
  uint64_t marker = 0;
  uint64_t section_index = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Returns an array for each of `readers`, and installs the handler. The process has one thread. It exits
// after any failure to get a page, and after any other fault.
std::vector<std::span<char>> map_paged_sections(int socket,
                                                std::span<const std::unique_ptr<SectionReader>> readers);

// Frees the pages of each section, unless they are few.
void release_section_pages();

}  // namespace tgfs::symbols
