#include "provider/symbols/symbol_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>

namespace tgfs::symbols {
namespace {

constexpr size_t kSymbolsPerRead = 8192;
// Each takes 16 bytes.
constexpr size_t kMaxSymbolCount = size_t{1} << 24;
constexpr uint32_t kMaxSymbolSize = (1U << 28) - 1;
constexpr size_t kMaxNameBytes = size_t{64} << 10;

std::string read_string(ElfFile& file, const Elf64_Shdr& strings, uint64_t offset) {
  std::string text;
  for (size_t size = 512; offset < strings.sh_size; size *= 8) {
    text.resize(std::min({size, kMaxNameBytes, strings.sh_size - offset}));
    file.read_bytes(strings.sh_offset + offset, text);
    if (text.size() < size || text.find('\0') != std::string::npos) break;
  }
  return text;
}

bool is_code_symbol(const Elf64_Sym& symbol, std::span<const Section> sections) {
  const int type = ELF64_ST_TYPE(symbol.st_info);
  if (symbol.st_shndx == SHN_UNDEF || symbol.st_shndx == SHN_ABS || symbol.st_name == 0) return false;
  if (type == STT_FUNC || type == STT_GNU_IFUNC) return true;
  // Assembly code often has no `.type`. A hidden local one is a marker of the toolchain (annobin).
  const bool is_marker = symbol.st_size == 0 && ELF64_ST_VISIBILITY(symbol.st_other) == STV_HIDDEN &&
                         ELF64_ST_BIND(symbol.st_info) == STB_LOCAL;
  return (type == STT_NOTYPE || type == STT_OBJECT) && !is_marker && symbol.st_shndx < sections.size() &&
         (sections[symbol.st_shndx].header.sh_flags & SHF_EXECINSTR) != 0;
}

// Page faults are most of the cost of loading a large table: 442,000 symbols of libtorch take 1,500 pages.
void request_huge_pages(void* data, size_t size) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  if (std::align(kHugePageBytes, kHugePageBytes, data, size) != nullptr)
    madvise(data, size / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
}

}  // namespace

void SymbolTable::add_section(const ElfFilePointer& file, const Section& section) {
  const std::span<const Section> sections = file->get_sections();
  if (section.header.sh_link >= sections.size()) return;
  const Elf64_Shdr strings = sections[section.header.sh_link].header;
  if (strings.sh_type != SHT_STRTAB) return;
  const size_t count = std::min(section.header.sh_size / sizeof(Elf64_Sym), kMaxSymbolCount);
  symbols_.reserve(symbols_.size() + count);
  request_huge_pages(symbols_.data(), symbols_.capacity() * sizeof(Symbol));
  std::vector<Elf64_Sym> buffer;
  for (size_t index = 0; index < count; index += buffer.size()) {
    buffer.resize(std::min(kSymbolsPerRead, count - index));
    file->read_bytes(section.header.sh_offset + index * sizeof(Elf64_Sym),
                     {reinterpret_cast<char*>(buffer.data()), buffer.size() * sizeof(Elf64_Sym)});
    append_symbols(buffer, sections);
  }
  name_readers_.emplace_back(
      [file, strings](uint32_t offset) { return read_string(*file, strings, offset); });
  if (section.header.sh_type != SHT_SYMTAB) return;
  std::ranges::copy_if(sections, std::back_inserter(complete_code_sections_),
                       [](const Section& other) { return (other.header.sh_flags & SHF_EXECINSTR) != 0; });
}

void SymbolTable::add_symbols(std::span<const Elf64_Sym> symbols, std::string names) {
  append_symbols(symbols, {});
  name_readers_.emplace_back([names = std::move(names)](uint32_t offset) {
    return offset < names.size() ? std::string(names.c_str() + offset) : std::string();
  });
}

void SymbolTable::append_symbols(std::span<const Elf64_Sym> symbols, std::span<const Section> sections) {
  for (const Elf64_Sym& symbol : symbols) {
    if (!is_code_symbol(symbol, sections)) continue;
    const int binding = ELF64_ST_BIND(symbol.st_info);
    // An untyped local label may be a mapping symbol of Arm (`$x`), at the start of a function.
    const bool is_label = binding == STB_LOCAL && ELF64_ST_TYPE(symbol.st_info) == STT_NOTYPE;
    // Storing a bit field reads its word first, so a new page would fault twice without this zeroing store.
    Symbol& entry = symbols_.emplace_back();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    entry = {.start = symbol.st_value,
             .name_offset = symbol.st_name,
             .size = static_cast<uint32_t>(std::min<uint64_t>(symbol.st_size, kMaxSymbolSize)),
             .priority = binding == STB_GLOBAL ? 3U : (binding == STB_WEAK ? 2U : (is_label ? 0U : 1U)),
             .table_index = static_cast<uint32_t>(name_readers_.size())};
  }
}

std::string SymbolTable::read_name(const Symbol& symbol) const {
  std::string name = name_readers_[symbol.table_index](symbol.name_offset);
  name.resize(std::min(name.size(), name.find_first_of(std::string_view("@\0", 2))));
  return name.starts_with('$') ? "" : name;
}

std::vector<FoundSymbol> SymbolTable::find_symbols(std::span<const NameQuestion> questions) const {
  // Each has the symbols that start after the previous question's address, and not after this one's.
  struct Candidates {
    const Symbol* covering = nullptr;  // Of all symbols: the innermost whose size includes the address.
    const Symbol* nearest = nullptr;
    uint64_t first_start = UINT64_MAX;
    uint64_t first_sized_start = UINT64_MAX;
  };
  const auto select_better = [](const Symbol*& best, const Symbol& symbol) {
    if (best == nullptr || symbol.start > best->start ||
        (symbol.start == best->start && symbol.priority > best->priority)) {
      best = &symbol;
    }
  };
  std::vector<Candidates> candidates(questions.size() + 1);
  for (const Symbol& symbol : symbols_) {
    size_t index =
        std::ranges::lower_bound(questions, symbol.start, {}, &NameQuestion::address) - questions.begin();
    Candidates& gap = candidates[index];
    select_better(gap.nearest, symbol);
    gap.first_start = std::min(gap.first_start, symbol.start);
    if (symbol.size != 0) gap.first_sized_start = std::min(gap.first_sized_start, symbol.start);
    for (; index < questions.size() && questions[index].address - symbol.start < symbol.size; ++index) {
      select_better(candidates[index].covering, symbol);
    }
  }
  for (size_t index = questions.size(); index-- > 0;) {
    Candidates& gap = candidates[index];
    gap.first_start = std::min(gap.first_start, candidates[index + 1].first_start);
    gap.first_sized_start = std::min(gap.first_sized_start, candidates[index + 1].first_sized_start);
  }

  std::vector<FoundSymbol> results;
  const Symbol* nearest = nullptr;
  for (size_t index = 0; index < questions.size(); ++index) {
    const NameQuestion& question = questions[index];
    if (candidates[index].nearest != nullptr) nearest = candidates[index].nearest;
    const Candidates& next = candidates[index + 1];
    if (const Symbol* symbol = candidates[index].covering) {
      results.push_back({read_name(*symbol), std::min(symbol->start + symbol->size, next.first_sized_start)});
      continue;
    }
    // A symbol of size 0 extends to the next symbol, unless another function may start between them.
    const auto contains_both = [&](const Section& section) {
      return nearest->start >= section.header.sh_addr &&
             question.address - section.header.sh_addr < section.header.sh_size;
    };
    const bool has_name =
        nearest != nullptr && nearest->size == 0 &&
        (nearest->start == question.address ||
         (!question.is_function_start && std::ranges::any_of(complete_code_sections_, contains_both)));
    results.push_back({has_name ? read_name(*nearest) : "",
                       has_name && question.is_function_start ? next.first_sized_start : next.first_start});
  }
  return results;
}

}  // namespace tgfs::symbols
