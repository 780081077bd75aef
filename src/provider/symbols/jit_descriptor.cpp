#include "provider/symbols/jit_descriptor.h"

#include <set>

#include "provider/symbols/jit_objects.h"

namespace tgfs::symbols {
namespace {

constexpr uint64_t kChunkBytes = 4096 * sizeof(Elf64_Sym);

class ConstantTable final : public FileTable {
 public:
  explicit ConstantTable(std::string answer) : answer_(std::move(answer)) {}

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    return {questions.size(), {answer_}};
  }

 private:
  std::string answer_;
};

uint64_t find_symbol(ElfFile& file, std::string_view name) {
  const Section* table = file.find_section(SHT_SYMTAB);
  if (table == nullptr || table->header.sh_link >= file.get_sections().size()) return 0;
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
  for (uint64_t offset = 0; !name_offsets.empty() && offset < table->header.sh_size; offset += kChunkBytes) {
    symbols.resize(std::min(kChunkBytes, table->header.sh_size - offset) / sizeof(Elf64_Sym));
    file.read_bytes(table->header.sh_offset + offset,
                    {reinterpret_cast<char*>(symbols.data()), std::span(symbols).size_bytes()});
    for (const Elf64_Sym& symbol : symbols) {
      if (symbol.st_shndx != SHN_UNDEF && name_offsets.contains(symbol.st_name)) return symbol.st_value;
    }
  }
  return 0;
}

}  // namespace

// Every file of a process with generated code is asked, so no debug file is searched for or downloaded.
LoadedTable load_jit_descriptor_table(DebugFileSearch& search) {
  const ElfFilePointer& file = search.get_file();
  const bool has_file = search.get_quality_without_debug_file() == AnswerQuality::kWithoutDebugFile;
  return {has_file ? AnswerQuality::kFull : AnswerQuality::kWithoutFile,
          std::make_unique<ConstantTable>(encode_value(file ? find_symbol(*file, kJitDescriptorName) : 0))};
}

Result<uint64_t> find_jit_descriptor(QueryContext& queries, const unwind::LoadedFilePointer& file) {
  const auto answer = find_answer(queries, file, Topic::kJitDescriptor, "");
  const uint64_t address = answer ? decode_value<uint64_t>(answer->view).value_or(0) : 0;
  if (address != 0 || (answer && !queries.get_failure())) return address;
  return make_error(EAGAIN, "the symbols of {} have not arrived", file->path);
}

}  // namespace tgfs::symbols
