// The compilation units of a loaded file, wherever its debug information is.
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/symbols/unit_index.h"

namespace tgfs::symbols {

class DebugUnits {
 public:
  explicit DebugUnits(DebugFileSearch& search);

  // Null if there is no debug information.
  Dwarf* get_handle() const { return dwarf_ ? dwarf_->get_handle() : nullptr; }
  // Returns the unit that contains the link-time `address`.
  std::optional<Dwarf_Die> find_unit(uint64_t address);

  // Returns a table that calls `answer_question`, the only context in which the methods above may be used.
  using Answerer = std::function<std::string(DebugUnits& units, std::string_view question)>;
  static LoadedTable load_table(DebugFileSearch& search, Answerer answer_question);

 private:
  class Table;

  uint64_t entry_address_;
  PagedSections sections_;
  std::optional<DwarfFile> supplementary_dwarf_;
  std::optional<DwarfFile> dwarf_;
  std::optional<UnitIndex> units_;
};

}  // namespace tgfs::symbols
