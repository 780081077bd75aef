// The rows of a unit's line program. libdw sorts the rows of all sequences together, and so mixes those of
// discarded code, which start at address 0, with those of the code at the same addresses.
#pragma once

#include <elfutils/libdw.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/sets/range_set.h"

namespace tgfs::symbols {

struct LineRow {
  uint64_t address = 0;
  uint32_t line_number = 1;
  uint32_t file_index : 30 = 1;
  uint32_t is_prologue_end : 1 = 0;
  uint32_t is_sequence_end : 1 = 0;
};

struct FunctionParts {
  Range prologue{};  // Sets up the frame and stores the arguments.
  Range
      last_row{};  // Includes the epilogue of unoptimized code. Empty if it is the first after the prologue.
};

class LineRows {
 public:
  // `section` is `.debug_line`. A malformed program has only its sequences before the fault.
  LineRows(std::span<const char> section, Dwarf_Die unit);

  // Returns null if no sequence contains `address`.
  const LineRow* find_row(uint64_t address) const;
  FunctionParts find_parts(Dwarf_Die function) const;
  // Whether the code at the entry of `function` has about the line of its declaration.
  bool has_entry_line(Dwarf_Die function) const;
  // Whether discarded code has the same address.
  bool is_overlapped(uint64_t address) const { return address < discarded_end_; }

 private:
  void read_program(std::span<const char> bytes);

  uint64_t discarded_end_ = 0;
  std::vector<LineRow> rows_;  // Sorted by address.
};

}  // namespace tgfs::symbols
