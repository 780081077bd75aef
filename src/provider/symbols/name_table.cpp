#include "provider/symbols/name_table.h"

#include <re2/re2.h>

#include <algorithm>
#include <map>

#include "base/common/communication_frames.h"
#include "base/common/function_ids.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "provider/symbols/demangle.h"
#include "provider/symbols/symbol_table.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::symbols {
namespace {

// Of a function in a file without a build ID.
constexpr uint64_t kMaxComparedCodeBytes = 4096;

// A pass over a larger `.symtab` takes milliseconds, so the exported symbols are tried first.
constexpr uint64_t kLargeTableBytes = 65536 * sizeof(Elf64_Sym);

// The ABI of the C library outlasts its versions, which also move functions between these files.
const re2::LazyRE2 kCLibrary{R"((lib(c|dl|pthread|rt)(-[\d.]+)?|ld-(linux.*|musl.*|[\d.]+))\.so.*)"};
// In a static program, these include functions of the C library.
const re2::LazyRE2 kEntryFunction{"_start|__libc_start_.*|generic_start_main|main|MAIN__|_QQmain"};

// A position-independent program has the type of a library.
bool is_program(const unwind::LoadedFile& file) {
  return file.code->get_image().header.e_entry != 0 && file.get_name().find(".so") == std::string_view::npos;
}

// Precedes the label in an answer.
struct NameHeader {
  uint64_t end = 0;      // As in FoundSymbol.
  uint64_t version = 0;  // Unless it is 0, a file with the same build ID and another version may differ.

  TGFS_FIELDS(end, version)
};

class NameTable final : public FileTable {
 public:
  NameTable(SymbolTable symbols, const DebugFileSearch& search)
      : symbols_(std::move(symbols)), file_(search.get_file()), loaded_file_(search.get_loaded_file()) {
    const Section* all_symbols = file_ ? file_->find_section(SHT_SYMTAB) : nullptr;
    const Section* exports = file_ ? file_->find_section(SHT_DYNSYM) : nullptr;
    if (all_symbols != nullptr && !get_image().build_id.empty()) {
      if (const auto attributes = unwind::read_file_attributes(file_->get_descriptor()))
        version_ = attributes->compute_version();
    }
    if (all_symbols != nullptr && exports != nullptr &&
        all_symbols->header.sh_size > std::max(kLargeTableBytes, 4 * exports->header.sh_size))
      exports_.add_section(file_, *exports);
  }

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    std::vector<NameQuestion> decoded;
    for (const std::string& question : questions) {
      decoded.push_back(decode_value<NameQuestion>(question).value_or(NameQuestion()));
    }
    std::vector<NameQuestion> sorted = decoded;
    std::sort(sorted.begin(), sorted.end());
    const std::map<NameQuestion, FoundSymbol> symbols = find_symbols(std::move(sorted));
    std::vector<FileAnswer> answers;
    for (const NameQuestion& question : decoded) {
      const FoundSymbol& symbol = symbols.at(question);
      const NameHeader header{symbol.end, is_outside_build_id(symbol) ? version_ : 0};
      answers.push_back({encode_value(header) + format_label(question, symbol), !symbol.name.empty()});
    }
    return answers;
  }

 private:
  std::map<NameQuestion, FoundSymbol> find_symbols(std::vector<NameQuestion> sorted_questions) {
    std::map<NameQuestion, FoundSymbol> symbols;
    for (SymbolTable* table : {&exports_, &symbols_}) {
      if (sorted_questions.empty()) break;
      std::vector<FoundSymbol> found = table->find_symbols(sorted_questions);
      for (size_t index = 0; index < found.size(); ++index) {
        const NameQuestion& question = sorted_questions[index];
        if (table == &symbols_ || (!found[index].name.empty() && found[index].start == question.address))
          symbols.emplace(question, std::move(found[index]));
      }
      std::erase_if(sorted_questions,
                    [&](const NameQuestion& question) { return symbols.contains(question); });
    }
    return symbols;
  }

  const unwind::ElfImage& get_image() const { return loaded_file_.code->get_image(); }

  // GNU ld leaves `.symtab` out of a build ID, and `objcopy` changes it without a new one.
  bool is_outside_build_id(const FoundSymbol& symbol) const {
    return is_program(loaded_file_) ? !symbol.name.empty() : symbol.is_local;
  }

  // A standard or the one-definition rule gives these names one meaning in every file. A weak C++ function is
  // inline or an instance of a template.
  bool is_identified_by_name(const FoundSymbol& symbol, std::string_view name) const {
    return RE2::FullMatch(loaded_file_.get_name(), *kCLibrary) ||
           RE2::FullMatch(symbol.name, *kEntryFunction) ||
           (!symbol.is_local && is_communication_frame(name)) ||
           (symbol.is_weak && symbol.name.starts_with("_Z"));
  }

  std::string format_label(const NameQuestion& question, const FoundSymbol& symbol) const {
    if (symbol.name.empty()) {
      return format_unnamed_frame(escape_control_characters(loaded_file_.get_name()), question.address) +
             compute_id(question.address, kMaxComparedCodeBytes);
    }
    const std::string name = escape_control_characters(demangle_symbol(symbol.name));
    return is_identified_by_name(symbol, name) ? name : name + compute_id(symbol.start, symbol.size);
  }

  // Consists only of what all copies of a file share. With a build ID, that includes stripped copies.
  std::string compute_id(uint64_t start, uint64_t size) const {
    const unwind::ElfImage& image = get_image();
    const Elf64_Phdr* segment = image.find_loaded_segment(start);
    if (segment == nullptr) return format_function_id(compute_digest(image.serialize_headers()));
    const std::string content = image.build_id.empty()
                                    ? image.serialize_headers() + read_code(*segment, start, size)
                                    : image.build_id;
    // A linker also accepts a constant as the build ID.
    return format_function_id(compute_digest(fmt::format("{} {} {}", start, segment->p_memsz, content)));
  }

  std::string read_code(const Elf64_Phdr& segment, uint64_t address, uint64_t size) const {
    const uint64_t offset = address - segment.p_vaddr;
    std::string code(std::min({size, kMaxComparedCodeBytes, segment.p_memsz - offset}), '\0');
    if (file_) {
      file_->read_bytes(segment.p_offset + offset, code);
    } else if (const auto memory = loaded_file_.open_memory()) {
      memory->read_bytes(loaded_file_.load_bias + address, std::as_writable_bytes(std::span(code)));
    }
    return code;
  }

  SymbolTable symbols_;
  SymbolTable exports_;                    // Empty unless `symbols_` is large.
  ElfFilePointer file_;                    // May be null.
  const unwind::LoadedFile& loaded_file_;  // The table's owner keeps it.
  uint64_t version_ = 0;                   // Of a file that has a build ID and `.symtab`.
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

struct NameAnswer {
  NameHeader header;
  Bytes label;
};

std::optional<NameAnswer> find_name(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                    std::string_view question) {
  const auto find_variant = [&](uint64_t variant, bool is_optional) -> std::optional<NameAnswer> {
    auto bytes = find_answer(queries, file, Topic::kFunctionName, question, variant, is_optional);
    if (!bytes) return std::nullopt;
    const auto header = take_value<NameHeader>(bytes->view);
    return NameAnswer{header, std::move(*bytes)};
  };
  std::optional<NameAnswer> name = find_variant(0, /*is_optional=*/false);
  if (!name || name->header.version == 0) return name;
  if (*file->version == unwind::LoadedFile::kUnreadVersion) {
    if (!queries.request_blocking()) return name;
    file->load_version();
  }
  // On a shared file system the resolver has read this very inode. One that is deleted or does not answer
  // keeps the names of the resolver's copy.
  const uint64_t version = *file->version;
  if (version == name->header.version || version == unwind::LoadedFile::kUnreachableVersion) return name;
  auto own_name = find_variant(version, /*is_optional=*/true);
  return own_name ? own_name : name;
}

// `srun --bcast` names each host's copy of a program differently. Copies without a build ID have different
// resolvers, so the ID of an unnamed function selects the one that supplies the name.
Bytes unify_file_name(QueryContext& queries, const unwind::LoadedFilePointer& file, uint64_t address,
                      Bytes label) {
  if (!file->code->get_image().build_id.empty() || !is_program(*file)) return label;
  const std::string_view id = split_frame(label.view).id;
  const auto name = find_answer(queries, file, Topic::kFileName, "", compute_digest(id).low ^ address);
  return name ? make_bytes(format_unnamed_frame(escape_control_characters(name->view), address).append(id))
              : label;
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
  return {quality, std::make_unique<NameTable>(std::move(symbols), search)};
}

// The first question is about the function's start, so a thread that spins in it needs no new answer.
Bytes find_function_label(QueryContext& queries, const unwind::Frame& frame, bool has_id) {
  NameQuestion question{frame.function_start.value_or(frame.address), frame.function_start.has_value()};
  while (auto name = find_name(queries, frame.file, encode_value(question))) {
    if (question.is_function_start && frame.address >= name->header.end) {
      question = {frame.address, false};  // One record of call frame information covers several symbols.
      continue;
    }
    Bytes& label = name->label;
    if (is_unnamed_frame(label.view))
      return unify_file_name(queries, frame.file, question.address, std::move(label));
    if (!has_id) label.view = split_frame(label.view).name;
    return std::move(label);
  }
  return {};
}

}  // namespace tgfs::symbols
