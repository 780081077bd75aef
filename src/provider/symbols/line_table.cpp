#include "provider/symbols/line_table.h"

#include <elfutils/libdwelf.h>

#include "base/common/text.h"
#include "provider/symbols/source_lines.h"
#include "provider/symbols/unit_index.h"

namespace tgfs::symbols {
namespace {

// `_start` is in every stack and has no debug information. A search for it would read every unit.
constexpr uint64_t kEntryFunctionBytes = 64;

class LineTable final : public FileTable {
 public:
  // Without `file`, no address has a line.
  LineTable(const ElfFilePointer& file, DebugFileSearch& search)
      : entry_address_(search.get_loaded_file().code->get_image().header.e_entry) {
    if (!file) return;
    const PagingScope scope(sections_);
    Dwarf* dwarf = dwarf_.emplace(file, sections_).get_handle();
    if (dwarf == nullptr) return;
    units_.emplace(*dwarf_);
    const char* path = nullptr;
    const void* build_id = nullptr;
    const ssize_t build_id_size = dwelf_dwarf_gnu_debugaltlink(dwarf, &path, &build_id);
    if (build_id_size <= 0) return;
    // dwz has moved the entries that several files share.
    if (const auto shared =
            search.find_supplementary_file(*file, path, format_build_id(build_id, build_id_size))) {
      dwarf_setalt(dwarf, supplementary_dwarf_.emplace(shared, sections_).get_handle());
    }
  }

  std::vector<std::string> answer_questions(std::span<const std::string> questions) override {
    const PagingScope scope(sections_);
    std::vector<std::string> answers;
    for (const std::string& question : questions)
      answers.push_back(format_answer(decode_value<uint64_t>(question).value_or(0)));
    return answers;
  }

 private:
  std::string format_answer(uint64_t address) {
    if (!units_) return {};
    const bool is_entry_function = address - entry_address_ < kEntryFunctionBytes;
    const auto unit = is_entry_function ? units_->find_indexed_unit(address) : units_->find_unit(address);
    if (!unit) return {};
    std::vector<std::string> frames = format_source_frames(*unit, address);
    for (std::string& frame : frames) frame = escape_control_characters(frame);
    return fmt::format("{}", fmt::join(frames, "\n"));
  }

  uint64_t entry_address_;
  PagedSections sections_;
  std::optional<DwarfFile> supplementary_dwarf_;
  std::optional<DwarfFile> dwarf_;
  std::optional<UnitIndex> units_;
};

}  // namespace

LoadedTable load_line_table(DebugFileSearch& search) {
  const ElfFilePointer file = search.find_file_with(".debug_info");
  return {file ? AnswerQuality::kFull : search.get_quality_without_debug_file(),
          std::make_unique<LineTable>(file, search)};
}

Bytes find_source_frames(QueryContext& queries, const unwind::Frame& frame) {
  return find_answer(queries, frame.file, Topic::kSourceLines, encode_value(frame.address)).value_or(Bytes());
}

}  // namespace tgfs::symbols
