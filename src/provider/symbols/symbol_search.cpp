#include "provider/symbols/symbol_search.h"

#include <algorithm>
#include <set>

namespace tgfs::symbols {
namespace {

constexpr uint64_t kChunkBytes = 4096 * sizeof(Elf64_Sym);

bool is_external_variable(const Elf64_Sym& symbol) {
  return ELF64_ST_BIND(symbol.st_info) != STB_LOCAL &&
         (ELF64_ST_TYPE(symbol.st_info) == STT_OBJECT || ELF64_ST_TYPE(symbol.st_info) == STT_TLS);
}

class ExternalVariableTable final : public FileTable {
 public:
  explicit ExternalVariableTable(ElfFilePointer file) : file_(std::move(file)) {}

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    std::vector<FileAnswer> answers;
    for (const std::string& name : questions) {
      answers.push_back(
          {encode_value(file_ && !name.empty() &&
                        std::ranges::any_of(find_defined_symbols(*file_, name), is_external_variable))});
    }
    return answers;
  }

 private:
  ElfFilePointer file_;
};

}  // namespace

std::vector<Elf64_Sym> find_defined_symbols(ElfFile& file, std::string_view name) {
  const Section* table = file.find_section(SHT_SYMTAB);
  if (table == nullptr) table = file.find_section(SHT_DYNSYM);
  if (table == nullptr || table->header.sh_link >= file.get_sections().size()) return {};
  const Elf64_Shdr& strings = file.get_sections()[table->header.sh_link].header;
  const std::string pattern = std::string(name) + '\0';
  std::set<uint64_t> name_offsets;
  std::string chunk;
  for (uint64_t offset = 0; strings.sh_type == SHT_STRTAB && offset < strings.sh_size;
       offset += kChunkBytes) {
    chunk.resize(std::min(kChunkBytes + pattern.size(), strings.sh_size - offset));
    file.read_bytes(strings.sh_offset + offset, chunk);
    for (size_t index = 0; (index = chunk.find(pattern, index)) != std::string::npos; ++index)
      name_offsets.insert(offset + index);
  }
  std::vector<Elf64_Sym> symbols;
  std::vector<Elf64_Sym> matches;
  for (uint64_t offset = 0; !name_offsets.empty() && offset < table->header.sh_size; offset += kChunkBytes) {
    symbols.resize(std::min(kChunkBytes, table->header.sh_size - offset) / sizeof(Elf64_Sym));
    file.read_bytes(table->header.sh_offset + offset,
                    {reinterpret_cast<char*>(symbols.data()), std::span(symbols).size_bytes()});
    for (const Elf64_Sym& symbol : symbols) {
      if (symbol.st_shndx != SHN_UNDEF && name_offsets.contains(symbol.st_name)) matches.push_back(symbol);
    }
  }
  return matches;
}

AnswerQuality get_symbol_search_quality(const DebugFileSearch& search) {
  const bool has_file = search.get_quality_without_debug_file() == AnswerQuality::kWithoutDebugFile;
  return has_file ? AnswerQuality::kFull : AnswerQuality::kWithoutFile;
}

LoadedTable load_external_variable_table(DebugFileSearch& search) {
  auto table = std::make_unique<ExternalVariableTable>(search.get_file());
  return {get_symbol_search_quality(search), std::move(table)};
}

std::optional<bool> has_external_variable(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                          std::string_view name) {
  const auto answer = find_answer(queries, file, Topic::kExternalVariable, name);
  if (!answer) return std::nullopt;
  return decode_value<bool>(answer->view).value_or(false);
}

}  // namespace tgfs::symbols
