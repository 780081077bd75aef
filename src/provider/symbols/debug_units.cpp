#include "provider/symbols/debug_units.h"

#include <elfutils/libdwelf.h>

namespace tgfs::symbols {

// `_start` is in every stack and has no debug information. A search for it would read every unit.
constexpr uint64_t kEntryFunctionBytes = 64;

class DebugUnits::Table final : public FileTable {
 public:
  Table(DebugFileSearch& search, Answerer answer_question)
      : units_(search), answer_question_(std::move(answer_question)) {}

  bool has_debug_file() const { return units_.dwarf_.has_value(); }

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    const PagingScope scope(units_.sections_);
    std::vector<FileAnswer> answers;
    for (const std::string& question : questions) answers.push_back({answer_question_(units_, question)});
    return answers;
  }

 private:
  DebugUnits units_;
  Answerer answer_question_;
};

LoadedTable DebugUnits::load_table(DebugFileSearch& search, Answerer answer_question) {
  auto table = std::make_unique<Table>(search, std::move(answer_question));
  return {table->has_debug_file() ? AnswerQuality::kFull : search.get_quality_without_debug_file(),
          std::move(table)};
}

DebugUnits::DebugUnits(DebugFileSearch& search)
    : entry_address_(search.get_loaded_file().code->get_image().header.e_entry) {
  const ElfFilePointer file = search.find_file_with(".debug_info");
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

std::optional<Dwarf_Die> DebugUnits::find_unit(uint64_t address) {
  if (!units_) return std::nullopt;
  return address - entry_address_ < kEntryFunctionBytes ? units_->find_indexed_unit(address)
                                                        : units_->find_unit(address);
}

}  // namespace tgfs::symbols
