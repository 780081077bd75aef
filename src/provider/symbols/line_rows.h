// The rows of a unit's line program. libdw sorts the rows of all sequences together, and so mixes those of
// discarded code, which start at address 0, with those of the code at the same addresses.
#pragma once

#include <elfutils/libdw.h>

#include <cstdint>
#include <span>
#include <vector>

namespace tgfs::symbols {

struct LineRow {
  uint64_t address = 0;
  uint32_t line_number = 1;
  uint32_t file_index : 30 = 1;
  uint32_t is_prologue_end : 1 = 0;
  uint32_t is_sequence_end : 1 = 0;
};

class LineRows {
 public:
  // `section` is `.debug_line`. A malformed program has only its sequences before the fault.
  LineRows(std::span<const char> section, Dwarf_Die unit);

  // Returns null if no sequence contains `address`.
  const LineRow* find_row(uint64_t address) const;
  // Whether `address` is in `function`, before the code that sets up its frame and stores its arguments ends.
  bool is_in_prologue(Dwarf_Die function, uint64_t address) const;

 private:
  void read_program(std::span<const char> bytes);

  std::vector<LineRow> rows_;  // Sorted by address.
};

}  // namespace tgfs::symbols
