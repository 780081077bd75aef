// The compilation units of a loaded file, wherever its debug information is.
#pragma once

#include "provider/symbols/file_table.h"
#include "provider/symbols/line_rows.h"
#include "provider/symbols/unit_index.h"

namespace tgfs::symbols {

class DebugUnits {
 public:
  // `files` are none, or the debug file, which its supplementary file may follow.
  DebugUnits(std::vector<std::unique_ptr<DwarfFile>> files, uint64_t entry_address);

  // Each is null if there is no debug information.
  const DwarfFile* get_file() const { return files_.empty() ? nullptr : files_.front().get(); }
  Dwarf* get_handle() const { return files_.empty() ? nullptr : files_.front()->get_handle(); }
  // Returns the unit that contains the link-time `address`.
  std::optional<Dwarf_Die> find_unit(uint64_t address);
  // `unit` is a result of `find_unit`.
  const LineRows& get_line_rows(Dwarf_Die unit);

  // Returns a table that calls `answer_question` in a ReaderProcess.
  using Answerer = std::function<std::string(DebugUnits& units, std::string_view question)>;
  static LoadedTable load_table(DebugFileSearch& search, Answerer answer_question);

 private:
  class Table;

  uint64_t entry_address_;
  std::vector<std::unique_ptr<DwarfFile>> files_;
  std::optional<UnitIndex> units_;
  std::map<const Dwarf_CU*, LineRows> line_rows_;
};

}  // namespace tgfs::symbols
