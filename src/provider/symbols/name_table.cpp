#include "provider/symbols/name_table.h"

#include <algorithm>

#include "base/common/text.h"
#include "provider/symbols/demangle.h"
#include "provider/symbols/symbol_table.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::symbols {
namespace {

struct NameAnswer {
  std::string_view name;
  uint64_t end = 0;  // See FoundSymbol.

  TGFS_FIELDS(name, end)
};

class NameTable final : public FileTable {
 public:
  explicit NameTable(SymbolTable symbols) : symbols_(std::move(symbols)) {}

  std::vector<std::string> answer_questions(std::span<const std::string> questions) override {
    std::vector<NameQuestion> decoded;
    for (const std::string& question : questions) {
      decoded.push_back(decode_value<NameQuestion>(question).value_or(NameQuestion()));
    }
    std::vector<NameQuestion> sorted = decoded;
    std::sort(sorted.begin(), sorted.end());
    const std::vector<FoundSymbol> symbols = symbols_.find_symbols(sorted);
    std::vector<std::string> answers;
    for (const NameQuestion& question : decoded) {
      const FoundSymbol& symbol =
          symbols[std::lower_bound(sorted.begin(), sorted.end(), question) - sorted.begin()];
      answers.push_back(
          encode_value(NameAnswer{escape_control_characters(demangle_symbol(symbol.name)), symbol.end}));
    }
    return answers;
  }

 private:
  SymbolTable symbols_;
};

bool add_section(SymbolTable& symbols, const ElfFilePointer& file, uint32_t type) {
  const Section* section = file ? file->find_section(type) : nullptr;
  if (section != nullptr) symbols.add_section(file, *section);
  return section != nullptr;
}

bool add_loaded_symbols(SymbolTable& symbols, const unwind::LoadedFile& file) {
  const auto memory = file.open_memory();
  auto table = memory ? unwind::read_dynamic_symbols(*memory, file) : std::nullopt;
  if (table) symbols.add_symbols(table->symbols, std::move(table->names));
  return table.has_value();
}

}  // namespace

LoadedTable load_name_table(DebugFileSearch& search, AnswerQuality min_quality) {
  SymbolTable symbols;
  AnswerQuality quality = AnswerQuality::kFull;
  if (!add_section(symbols, search.find_file_with(".symtab"), SHT_SYMTAB)) {
    const ElfFilePointer& file = search.get_file();
    quality = search.get_quality_without_debug_file();
    if (quality < min_quality) return {};
    if (file) add_section(symbols, open_embedded_debug_file(*file), SHT_SYMTAB);
    if (!add_section(symbols, file, SHT_DYNSYM) && !add_loaded_symbols(symbols, search.get_loaded_file()) &&
        !file) {
      return {};
    }
  }
  return {quality, std::make_unique<NameTable>(std::move(symbols))};
}

// The first question is about the function's start, so a thread that spins in it needs no new answer.
Bytes find_function_name(QueryContext& queries, const unwind::Frame& frame) {
  NameQuestion question{frame.function_start.value_or(frame.address), frame.function_start.has_value()};
  while (auto bytes = find_answer(queries, frame.file, Topic::kFunctionName, encode_value(question))) {
    const NameAnswer answer = decode_value<NameAnswer>(bytes->view).value_or(NameAnswer());
    if (!question.is_function_start || frame.address < answer.end)
      return {answer.name, std::move(bytes->owner)};
    question = {frame.address, false};  // One record of call frame information covers several symbols.
  }
  return {};
}

}  // namespace tgfs::symbols
