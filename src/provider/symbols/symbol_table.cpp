#include "provider/symbols/symbol_table.h"

#include <algorithm>
#include <future>
#include <map>

namespace tgfs::symbols {
namespace {

using Symbol = SymbolTable::Symbol;

constexpr size_t kSymbolsPerRead = 4096;
// Threads share the first pass over a table, which takes about 1 ms for each 65,536 symbols.
constexpr size_t kMinSliceSymbolCount = 65536;
constexpr size_t kMaxSliceCount = 6;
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
  return text.substr(0, text.find('\0'));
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

uint32_t get_priority(const Elf64_Sym& symbol) {
  const int binding = ELF64_ST_BIND(symbol.st_info);
  if (binding == STB_GLOBAL) return 3;
  if (binding == STB_WEAK) return 2;
  // An untyped local label may be a mapping symbol of Arm (`$x`), at the start of a function.
  return ELF64_ST_TYPE(symbol.st_info) == STT_NOTYPE ? 0 : 1;
}

// On aarch64, the labels `$x` and `$d` mark where code and data start. Linkers merge their names.
void clear_mapping_symbols(std::vector<Elf64_Sym>& entries, std::span<const Section> sections,
                           const std::function<std::string(uint32_t)>& read_name,
                           std::map<uint32_t, bool>& verdicts) {
  const auto is_mapping_symbol = [&](const Elf64_Sym& entry) {
    if (entry.st_info != ELF64_ST_INFO(STB_LOCAL, STT_NOTYPE) || entry.st_size != 0 ||
        !is_code_symbol(entry, sections)) {
      return false;
    }
    const auto [position, is_new] = verdicts.try_emplace(entry.st_name);
    if (is_new) position->second = read_name(entry.st_name).starts_with('$');
    return position->second;
  };
  std::ranges::replace_if(entries, is_mapping_symbol, Elf64_Sym());
}

void append_symbols(std::span<const Elf64_Sym> entries, std::span<const Section> sections,
                    uint32_t table_index, uint32_t first_index, std::vector<Symbol>& symbols) {
  for (const Elf64_Sym& entry : entries) {
    if (!is_code_symbol(entry, sections)) continue;
    symbols.push_back({.start = entry.st_value,
                       .entry_number = first_index + static_cast<uint32_t>(&entry - entries.data()) + 1,
                       .size = static_cast<uint32_t>(std::min<uint64_t>(entry.st_size, kMaxSymbolSize)),
                       .priority = get_priority(entry),
                       .table_index = table_index});
  }
}

// The symbols that start after the address of one question, and not after that of the next.
struct Interval {
  Symbol covering;  // Of all symbols: the innermost whose size includes the next question's address.
  Symbol last;
  uint64_t first_start = UINT64_MAX;
  uint64_t first_sized_start = UINT64_MAX;
};

void select_later(Symbol& best, const Symbol& symbol) {
  if (symbol.start < best.start) return;
  if (symbol.start > best.start || symbol.priority > best.priority || best.entry_number == 0) best = symbol;
}

// `intervals` has one element more than `questions`.
void add_to_intervals(std::span<const Symbol> symbols, std::span<const NameQuestion> questions,
                      std::span<Interval> intervals) {
  for (const Symbol& symbol : symbols) {
    size_t index =
        std::ranges::lower_bound(questions, symbol.start, {}, &NameQuestion::address) - questions.begin();
    Interval& interval = intervals[index];
    select_later(interval.last, symbol);
    interval.first_start = std::min(interval.first_start, symbol.start);
    if (symbol.size != 0) interval.first_sized_start = std::min(interval.first_sized_start, symbol.start);
    for (; index < questions.size() && questions[index].address - symbol.start < symbol.size; ++index) {
      select_later(intervals[index].covering, symbol);
    }
  }
}

// Of equal aliases the earlier one stays, so the result does not depend on the slices.
void merge_intervals(std::span<Interval> intervals, std::span<const Interval> later_intervals) {
  for (size_t index = 0; index < intervals.size(); ++index) {
    Interval& interval = intervals[index];
    const Interval& later = later_intervals[index];
    select_later(interval.covering, later.covering);
    select_later(interval.last, later.last);
    interval.first_start = std::min(interval.first_start, later.first_start);
    interval.first_sized_start = std::min(interval.first_sized_start, later.first_sized_start);
  }
}

size_t count_symbols(const Elf64_Shdr& header) {
  return std::min(header.sh_size / sizeof(Elf64_Sym), kMaxSymbolCount);
}

}  // namespace

void SymbolTable::add_section(const ElfFilePointer& file, const Section& section) {
  const std::span<const Section> sections = file->get_sections();
  if (section.header.sh_link >= sections.size()) return;
  const Elf64_Shdr strings = sections[section.header.sh_link].header;
  if (strings.sh_type != SHT_STRTAB) return;
  unloaded_sections_.push_back({file, section.header, static_cast<uint32_t>(readers_.size())});
  const auto read_entry = [file, table_offset = section.header.sh_offset](size_t index) {
    Elf64_Sym entry{};
    file->read_bytes(table_offset + index * sizeof entry, {reinterpret_cast<char*>(&entry), sizeof entry});
    return entry;
  };
  readers_.push_back(
      {read_entry, [file, strings](uint32_t offset) { return read_string(*file, strings, offset); }});
  if (section.header.sh_type != SHT_SYMTAB) return;
  std::ranges::copy_if(sections, std::back_inserter(complete_code_sections_),
                       [](const Section& other) { return (other.header.sh_flags & SHF_EXECINSTR) != 0; });
}

void SymbolTable::add_symbols(std::span<const Elf64_Sym> symbols, std::string names) {
  append_symbols(symbols, {}, readers_.size(), 0, symbols_);
  readers_.push_back(
      {[entries = std::vector(symbols.begin(), symbols.end())](size_t index) { return entries[index]; },
       [names = std::move(names)](uint32_t offset) {
         return offset < names.size() ? std::string(names.c_str() + offset) : std::string();
       }});
}

void SymbolTable::read_symbols(const UnloadedSection& section, size_t begin, size_t end,
                               const std::function<void(std::span<const Symbol>)>& visit) const {
  const auto& [file, header, table_index] = section;
  std::vector<Elf64_Sym> entries;
  std::vector<Symbol> part;
  std::map<uint32_t, bool> mapping_names;
  for (size_t index = begin; index < end; index += kSymbolsPerRead) {
    entries.resize(std::min(kSymbolsPerRead, end - index));
    file->read_bytes(header.sh_offset + index * sizeof(Elf64_Sym),
                     {reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Elf64_Sym)});
    if (elf64_getehdr(file->get_handle())->e_machine == EM_AARCH64)
      clear_mapping_symbols(entries, file->get_sections(), readers_[table_index].read_name, mapping_names);
    part.clear();
    append_symbols(entries, file->get_sections(), table_index, index, part);
    visit(part);
  }
}

void SymbolTable::load_sections() {
  for (const UnloadedSection& section : std::exchange(unloaded_sections_, {})) {
    const size_t count = count_symbols(section.header);
    symbols_.reserve(symbols_.size() + count);
    read_symbols(section, 0, count, [this](std::span<const Symbol> part) {
      symbols_.insert(symbols_.end(), part.begin(), part.end());
    });
  }
}

FoundSymbol SymbolTable::describe_symbol(const Symbol& symbol, uint64_t end) const {
  const TableReader& reader = readers_[symbol.table_index];
  const Elf64_Sym entry = reader.read_entry(symbol.entry_number - 1);
  const std::string name = reader.read_name(entry.st_name);
  return {.name = name.starts_with('$') ? "" : name.substr(0, name.find('@')),
          .end = end,
          .start = symbol.start,
          .size = symbol.size,
          .is_weak = ELF64_ST_BIND(entry.st_info) == STB_WEAK,
          .is_local = ELF64_ST_BIND(entry.st_info) == STB_LOCAL};
}

std::vector<FoundSymbol> SymbolTable::find_symbols(std::span<const NameQuestion> questions) {
  if (std::exchange(has_made_pass_, true)) load_sections();
  std::vector<Interval> intervals(questions.size() + 1);
  for (const UnloadedSection& section : unloaded_sections_) {
    const auto scan_slice = [&](size_t begin, size_t end) {
      std::vector<Interval> slice_intervals(intervals.size());
      read_symbols(section, begin, end,
                   [&](std::span<const Symbol> part) { add_to_intervals(part, questions, slice_intervals); });
      return slice_intervals;
    };
    const size_t count = count_symbols(section.header);
    const size_t slice_size = std::max(kMinSliceSymbolCount, count / kMaxSliceCount + 1);
    std::vector<std::future<std::vector<Interval>>> later_slices;
    // The default policy runs a slice on this thread if no other can start.
    for (size_t begin = slice_size; begin < count; begin += slice_size)
      later_slices.push_back(std::async(scan_slice, begin, std::min(count, begin + slice_size)));
    merge_intervals(intervals, scan_slice(0, std::min(count, slice_size)));
    for (auto& slice : later_slices) merge_intervals(intervals, slice.get());
  }
  add_to_intervals(symbols_, questions, intervals);
  for (size_t index = questions.size(); index-- > 0;) {
    Interval& interval = intervals[index];
    interval.first_start = std::min(interval.first_start, intervals[index + 1].first_start);
    interval.first_sized_start = std::min(interval.first_sized_start, intervals[index + 1].first_sized_start);
  }

  std::vector<FoundSymbol> results;
  Symbol nearest;
  for (size_t index = 0; index < questions.size(); ++index) {
    const NameQuestion& question = questions[index];
    if (intervals[index].last.entry_number != 0) nearest = intervals[index].last;
    const Interval& next = intervals[index + 1];
    if (const Symbol& symbol = intervals[index].covering; symbol.entry_number != 0) {
      results.push_back(
          describe_symbol(symbol, std::min(symbol.start + symbol.size, next.first_sized_start)));
      continue;
    }
    // A symbol of size 0 extends to the next symbol, unless another function may start between them.
    const auto contains_both = [&](const Section& section) {
      return nearest.start >= section.header.sh_addr &&
             question.address - section.header.sh_addr < section.header.sh_size;
    };
    const bool has_name =
        nearest.entry_number != 0 && nearest.size == 0 &&
        (nearest.start == question.address ||
         (!question.is_function_start && std::ranges::any_of(complete_code_sections_, contains_both)));
    results.push_back(has_name ? describe_symbol(nearest, next.first_start)
                               : FoundSymbol{.end = next.first_start});
  }
  return results;
}

}  // namespace tgfs::symbols
