#include "provider/symbols/name_table.h"

#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/common/communication_frames.h"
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

// The name of each source file costs a read.
constexpr size_t kMaxSourceCount = 64;
constexpr size_t kMaxStaticSourceCount = 1024;  // With the objects of the C library.
constexpr size_t kMaxExportCount = 128;
constexpr size_t kMaxExportNameBytes = 16 << 10;

// These are in every module, or stand for several source files.
const re2::LazyRE2 kToolchainSource{R"(|<.*>|.*\.o|.*crt.*|(abi-note|init|elf-init|static-reloc)\.[cS])"};
const re2::LazyRE2 kToolchainSymbol{"_init|_fini|_edata|_+(bss_)?(start|end)_*"};
// Versions of the C library distribute their functions differently over these files.
const re2::LazyRE2 kCLibrary{R"((lib(c|dl|pthread|rt)|ld)[-.].*)"};
const re2::LazyRE2 kVersionSuffix{R"((\.|-\d|-[0-9a-f]{8}\.).*)"};
const re2::LazyRE2 kEntryFunction{"_start|main|MAIN__|_QQmain"};

uint32_t digest_name(std::string_view name) { return static_cast<uint32_t>(compute_digest(name).low) | 1U; }

uint32_t digest_source_name(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  // A unit of Rust has a hash after its dot.
  return RE2::FullMatch(name, *kToolchainSource) ? 0 : digest_name(name.substr(0, name.find('.')));
}

// Without the source files.
LabelOrigin describe_module(const unwind::LoadedFile& file) {
  const unwind::ElfImage& image = file.code->get_image();
  std::string name(file.get_name());
  LabelOrigin origin{.build = compute_digest(image.serialize_headers()),
                     .path = digest_name(file.path),
                     .machine = image.header.e_machine,
                     .is_program = image.header.e_entry != 0 && name.find(".so") == std::string::npos};
  if (RE2::FullMatch(name, *kCLibrary)) name = "libc";
  RE2::Replace(&name, *kVersionSuffix, "");
  origin.module = digest_name(name);
  origin.is_static = origin.is_program && image.find_segment(PT_INTERP) == nullptr;
  return origin;
}

// Without the symbols that depend on the toolchain or on the optimization.
std::vector<uint32_t> digest_exports(ElfFile& file) {
  const Section* table = file.find_section(SHT_DYNSYM);
  if (table == nullptr || table->header.sh_size > kMaxExportCount * sizeof(Elf64_Sym) ||
      table->header.sh_link >= file.get_sections().size())
    return {};
  const Elf64_Shdr& strings = file.get_sections()[table->header.sh_link].header;
  if (strings.sh_type != SHT_STRTAB || strings.sh_size > kMaxExportNameBytes) return {};
  std::vector<Elf64_Sym> symbols(table->header.sh_size / sizeof(Elf64_Sym));
  std::string names(strings.sh_size, '\0');
  file.read_bytes(table->header.sh_offset,
                  {reinterpret_cast<char*>(symbols.data()), std::span(symbols).size_bytes()});
  file.read_bytes(strings.sh_offset, names);
  std::set<uint32_t> exports;
  for (const Elf64_Sym& symbol : symbols) {
    if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_BIND(symbol.st_info) != STB_GLOBAL ||
        symbol.st_name >= names.size())
      continue;
    if (const std::string_view name = &names[symbol.st_name]; !RE2::FullMatch(name, *kToolchainSymbol))
      exports.insert(digest_name(name));
  }
  return {exports.begin(), exports.end()};
}

// Precedes the label in an answer.
struct NameHeader {
  uint64_t end = 0;          // As in FoundSymbol.
  uint32_t name_digest = 0;  // Unless it is 0, the answer holds only for files of this name.
  uint32_t path_digest = 0;  // Unless it is 0, a file at another path may have another answer.

  TGFS_FIELDS(end, name_digest, path_digest)
};

class NameTable final : public FileTable {
 public:
  NameTable(SymbolTable symbols, const DebugFileSearch& search)
      : symbols_(std::move(symbols)),
        file_(search.get_file()),
        code_(search.get_loaded_file().code),
        file_name_(escape_control_characters(search.get_loaded_file().get_name())),
        name_digest_(digest_name(search.get_loaded_file().get_name())),
        origin_(describe_module(search.get_loaded_file())) {
    const Section* all_symbols = file_ ? file_->find_section(SHT_SYMTAB) : nullptr;
    const Section* exports = file_ ? file_->find_section(SHT_DYNSYM) : nullptr;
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
    if (!std::exchange(has_read_sources_, true)) read_sources();
    std::vector<FileAnswer> answers;
    for (const NameQuestion& question : decoded) {
      const FoundSymbol& symbol = symbols.at(question);
      NameHeader header{symbol.end};
      // `srun --bcast` names each host's copy of a program differently.
      if (is_outside_build_id(symbol) && !origin_.is_program) header.name_digest = name_digest_;
      // A build ID covers the names in DWARF.
      if (is_outside_build_id(symbol) && file_->find_section(".debug_info") == nullptr)
        header.path_digest = origin_.path;
      answers.push_back({encode_value(header), !symbol.name.empty(), make_claim(question, symbol)});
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

  // GNU ld leaves `.symtab` out of a build ID.
  bool is_outside_build_id(const FoundSymbol& symbol) const {
    return (origin_.is_program ? !symbol.name.empty() : symbol.is_local) &&
           !code_->get_image().build_id.empty() && file_ && file_->find_section(SHT_SYMTAB) != nullptr;
  }

  void read_sources() {
    std::set<uint32_t> sources;
    for (const std::string& name :
         symbols_.list_source_names(origin_.is_static ? kMaxStaticSourceCount : kMaxSourceCount))
      sources.insert(digest_source_name(name));
    sources.erase(0);
    origin_.sources.assign(sources.begin(), sources.end());
    if (file_ && !origin_.is_program && origin_.module != digest_name("libc"))
      origin_.exports = digest_exports(*file_);
  }

  // Copies of a file without a build ID are different subjects, so an owner consists of what copies share.
  LabelClaim make_claim(const NameQuestion& question, const FoundSymbol& symbol) const {
    const bool has_build_id = !code_->get_image().build_id.empty();
    const auto compute_owner = [&](uint64_t start, const std::string& content) {
      std::string bytes;
      ByteWriter(bytes).write(origin_.build, start, symbol.name.empty(), content);
      return compute_digest(bytes);
    };
    if (!symbol.name.empty()) {
      const std::string name =
          !has_build_id || origin_.is_program || is_outside_build_id(symbol) ? symbol.name : "";
      LabelClaim claim{origin_,
                       compute_owner(symbol.start, has_build_id ? name : name + read_code(symbol.start)),
                       escape_control_characters(demangle_symbol(symbol.name))};
      // These mean the same in every module. A weak C++ function is inline or an instance of a template.
      if (RE2::FullMatch(symbol.name, *kEntryFunction) || is_communication_frame(claim.label) ||
          (symbol.is_weak && symbol.name.starts_with("_Z"))) {
        claim.origin = {origin_.build};
      } else {
        claim.origin.source = digest_source_name(symbol.source_name);
      }
      claim.origin.address = symbol.start;
      claim.origin.size = symbol.end - symbol.start;
      return claim;
    }
    const Digest owner = compute_owner(question.address, has_build_id ? "" : read_code(question.address));
    // Without its code the function is undecided, and must not take the label of an intact copy.
    return {{has_build_id || file_ ? Digest() : owner},
            owner,
            format_unnamed_frame(file_name_, question.address)};
  }

  std::string read_code(uint64_t address) const {
    const Elf64_Phdr* segment = code_->get_image().find_loaded_segment(address);
    if (!file_ || segment == nullptr) return {};
    const uint64_t offset = address - segment->p_vaddr;
    std::string code(std::min(kMaxComparedCodeBytes, segment->p_memsz - offset), '\0');
    file_->read_bytes(segment->p_offset + offset, code);
    return code;
  }

  SymbolTable symbols_;
  SymbolTable exports_;  // Empty unless `symbols_` is large.
  ElfFilePointer file_;  // May be null.
  std::shared_ptr<const unwind::CodeFile> code_;
  std::string file_name_;
  uint32_t name_digest_;
  LabelOrigin origin_;
  bool has_read_sources_ = false;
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
  // Bounds the resolvers and round trips for a file of which each host or rank has its own copy.
  constexpr uint32_t kMaxPathCount = 4;
  const auto find_variant = [&](uint32_t variant, bool is_optional) -> std::optional<NameAnswer> {
    auto bytes = find_answer(queries, file, Topic::kFunctionName, question, variant, is_optional);
    if (!bytes) return std::nullopt;
    const auto header = take_value<NameHeader>(bytes->view);
    return NameAnswer{header, std::move(*bytes)};
  };
  uint32_t variant = 0;
  std::optional<NameAnswer> name = find_variant(variant, /*is_optional=*/false);
  if (!name || file->is_deleted) return name;
  if (name->header.name_digest != 0 && name->header.name_digest != digest_name(file->get_name())) {
    variant = digest_name(file->get_name());
    name = find_variant(variant, /*is_optional=*/false);
  }
  // Each variant is asked, and so answered, only for the paths that no earlier one has served.
  for (uint32_t index = 1; index < kMaxPathCount; ++index) {
    if (!name || name->header.path_digest == 0 || name->header.path_digest == digest_name(file->path)) break;
    auto other_name = find_variant(variant + index, /*is_optional=*/true);
    if (!other_name) break;
    name = std::move(other_name);
  }
  return name;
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
Bytes find_function_label(QueryContext& queries, const unwind::Frame& frame) {
  NameQuestion question{frame.function_start.value_or(frame.address), frame.function_start.has_value()};
  while (auto name = find_name(queries, frame.file, encode_value(question))) {
    if (!question.is_function_start || frame.address < name->header.end) return std::move(name->label);
    question = {frame.address, false};  // One record of call frame information covers several symbols.
  }
  return {};
}

}  // namespace tgfs::symbols
