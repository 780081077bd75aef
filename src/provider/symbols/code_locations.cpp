#include "provider/symbols/code_locations.h"

#include <absl/strings/str_replace.h>
#include <dwarf.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/common/parsing.h"
#include "provider/symbols/debug_units.h"
#include "provider/symbols/demangle.h"
#include "provider/symbols/entries.h"

namespace tgfs::symbols {
namespace {

constexpr uint64_t kChunkBytes = 4096 * sizeof(Elf64_Sym);
// A process has far fewer breakpoints.
constexpr size_t kMaxAddressCount = 1024;

// Removes the template arguments and the ABI tags.
std::string remove_brackets(std::string_view name) {
  std::string text;
  int depth = 0;
  for (const char character : name) {
    if (character == '<' || character == '[') ++depth;
    if (depth == 0) text += character;
    if (depth > 0 && (character == '>' || character == ']')) --depth;
  }
  return text;
}

// Returns the strings that are, or end with, a symbol of the function `name`, by their offsets.
std::map<uint64_t, std::string> find_candidate_strings(ElfFile& file, const Elf64_Shdr& section,
                                                       std::string_view name) {
  const std::string_view identifier = name.substr(name.rfind(':') + 1);
  std::map<uint64_t, std::string> strings;
  std::string text;
  for (uint64_t offset = 0; offset < section.sh_size; offset += kChunkBytes) {
    const size_t kept_size = text.size();
    text.resize(kept_size + std::min(kChunkBytes, section.sh_size - offset));
    file.read_bytes(section.sh_offset + offset, std::span(text).subspan(kept_size));
    const std::string_view complete = std::string_view(text).substr(0, text.rfind('\0') + 1);
    for (size_t index = 0; (index = complete.find(identifier, index)) != std::string_view::npos;) {
      const size_t start = complete.rfind('\0', index) + 1;
      const size_t end = complete.find('\0', index);
      const std::string_view symbol = complete.substr(start, end - start);
      if (symbol.ends_with(name) || is_function_symbol(symbol, name))
        strings.emplace(offset - kept_size + start, symbol);
      index = end + 1;
    }
    text.erase(0, text.size() - complete.size() > kChunkBytes ? text.size() : complete.size());
  }
  return strings;
}

CodeLocations find_function(ElfFile& file, std::string_view name) {
  const Section* table = file.find_section(SHT_SYMTAB);
  if (table == nullptr) table = file.find_section(SHT_DYNSYM);
  if (table == nullptr || table->header.sh_link >= file.get_sections().size()) return {};
  const Elf64_Shdr& string_section = file.get_sections()[table->header.sh_link].header;
  if (string_section.sh_type != SHT_STRTAB || name.empty() || name.ends_with(':')) return {};
  const auto strings = find_candidate_strings(file, string_section, name);
  CodeLocations locations;
  std::set<uint64_t> addresses;
  std::vector<Elf64_Sym> symbols;
  for (uint64_t offset = 0; !strings.empty() && offset < table->header.sh_size; offset += kChunkBytes) {
    symbols.resize(std::min(kChunkBytes, table->header.sh_size - offset) / sizeof(Elf64_Sym));
    file.read_bytes(table->header.sh_offset + offset,
                    {reinterpret_cast<char*>(symbols.data()), std::span(symbols).size_bytes()});
    for (const Elf64_Sym& symbol : symbols) {
      const int type = ELF64_ST_TYPE(symbol.st_info);
      const auto next = strings.upper_bound(symbol.st_name);
      if (symbol.st_shndx == SHN_UNDEF || (type != STT_FUNC && type != STT_GNU_IFUNC) ||
          next == strings.begin())
        continue;
      const auto& [start, text] = *std::prev(next);
      if (symbol.st_name - start >= text.size() ||
          !is_function_symbol(std::string_view(text).substr(symbol.st_name - start), name))
        continue;
      locations.is_indirect |= type == STT_GNU_IFUNC;
      if (addresses.size() < kMaxAddressCount) addresses.insert(symbol.st_value);
    }
  }
  locations.addresses.assign(addresses.begin(), addresses.end());
  return locations;
}

class FunctionAddressTable final : public FileTable {
 public:
  explicit FunctionAddressTable(ElfFilePointer file) : file_(std::move(file)) {}

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    std::vector<FileAnswer> answers;
    for (const std::string& name : questions) {
      const CodeLocations locations = file_ ? find_function(*file_, name) : CodeLocations();
      answers.push_back({encode_value(locations), !locations.addresses.empty()});
    }
    return answers;
  }

 private:
  ElfFilePointer file_;
};

bool has_path_suffix(const char* path, std::string_view suffix) {
  const std::string_view text = path != nullptr ? path : "";
  return text.ends_with(suffix) &&
         (text.size() == suffix.size() || text[text.size() - suffix.size() - 1] == '/');
}

bool uses_source_file(Dwarf_Die unit, std::string_view path) {
  Dwarf_Files* files = nullptr;
  size_t file_count = 0;
  if (dwarf_getsrcfiles(&unit, &files, &file_count) != 0) return false;
  for (size_t index = 0; index < file_count; ++index) {
    if (has_path_suffix(dwarf_filesrc(files, index, nullptr, nullptr), path)) return true;
  }
  return false;
}

struct LineStart {
  int column = 0;
  uint64_t address = 0;
};

// `starts` are those of one line in one function or inlined call, in the order of their addresses. Without
// optimization, each statement has one copy. GCC gives all copies of a statement its column.
void add_first_statement(Dwarf_Die unit, bool describes_calls, std::span<const LineStart> starts,
                         CodeLocations& locations) {
  Dwarf_Attribute attribute{};
  const char* text = dwarf_formstring(dwarf_attr_integrate(&unit, DW_AT_producer, &attribute));
  const std::string_view producer = text != nullptr ? text : "";
  const bool is_gcc = producer.starts_with("GNU");
  const size_t option = producer.rfind(" -O");
  const bool is_optimized =
      is_gcc ? option != producer.npos && !producer.substr(option).starts_with(" -O0") : describes_calls;
  const int first_column = std::ranges::min(starts, {}, &LineStart::column).column;
  for (const LineStart& start : is_optimized ? starts : starts.first(1)) {
    if ((!is_gcc || !is_optimized || start.column == first_column) &&
        locations.addresses.size() < kMaxAddressCount)
      locations.addresses.push_back(start.address);
  }
}

void add_line_addresses(DebugUnits& units, Dwarf_Die unit, std::string_view path, uint64_t line_number,
                        CodeLocations& locations) {
  Dwarf_Lines* lines = nullptr;
  size_t line_count = 0;
  if (dwarf_getsrclines(&unit, &lines, &line_count) != 0) return;
  const LineRows& rows = units.get_line_rows(unit);
  std::map<const void*, std::vector<LineStart>> starts;  // By function or inlined call.
  bool describes_calls = false;                          // Clang does so only with optimization.
  for (size_t index = 0; index < line_count; ++index) {  // In the order of their addresses.
    Dwarf_Line* line = dwarf_onesrcline(lines, index);
    int number = 0;
    bool is_statement = false;
    bool is_end = false;
    Dwarf_Addr address = 0;
    dwarf_lineno(line, &number);
    dwarf_linebeginstatement(line, &is_statement);
    dwarf_lineendsequence(line, &is_end);
    dwarf_lineaddr(line, &address);
    const LineRow* row = rows.find_row(address);
    if (!is_statement || is_end || row == nullptr ||
        !has_path_suffix(dwarf_linesrc(line, nullptr, nullptr), path))
      continue;
    // Discarded code can have the address of another instruction.
    if (row->address != address ||
        (rows.is_overlapped(address) && std::cmp_not_equal(row->line_number, number)))
      continue;
    locations.has_source_file = true;
    if (std::cmp_greater(number, line_number) &&
        (locations.next_line == 0 || std::cmp_less(number, locations.next_line)))
      locations.next_line = number;
    if (std::cmp_not_equal(number, line_number)) continue;
    const void* function = nullptr;
    for (Dwarf_Die& scope : find_scopes(unit, rows, address)) {
      if (dwarf_tag(&scope) != DW_TAG_lexical_block) function = scope.addr;
      describes_calls |= dwarf_hasattr(&scope, DW_AT_call_all_calls) != 0 ||
                         dwarf_hasattr(&scope, DW_AT_GNU_all_call_sites) != 0;
    }
    int column = 0;
    dwarf_linecol(line, &column);
    starts[function].push_back({column, address});
  }
  for (const auto& [function, function_starts] : starts)
    add_first_statement(unit, describes_calls, function_starts, locations);
}

std::string find_line(DebugUnits& units, std::string_view location) {
  const size_t colon = location.rfind(':');
  const std::string_view path = location.substr(0, colon);
  CodeLocations locations;
  Dwarf_Die unit{};
  for (Dwarf_CU* header = nullptr;
       units.get_handle() != nullptr &&
       dwarf_get_units(units.get_handle(), header, &header, nullptr, nullptr, &unit, nullptr) == 0;) {
    const int tag = dwarf_tag(&unit);
    if ((tag == DW_TAG_compile_unit || tag == DW_TAG_skeleton_unit) && uses_source_file(unit, path))
      add_line_addresses(units, unit, path, parse_leading_number(location.substr(colon + 1)), locations);
  }
  std::ranges::sort(locations.addresses);
  locations.addresses.erase(std::unique(locations.addresses.begin(), locations.addresses.end()),
                            locations.addresses.end());
  return encode_value(locations);
}

}  // namespace

bool is_function_symbol(std::string_view symbol, std::string_view name) {
  // A compiler's clone is an entry, but a part that it has split off is not: a cold path, a parallel region,
  // the body of a coroutine, or the resolver of a function with several versions.
  constexpr std::array kPartSuffixes{".cold",  ".part.",   "._omp_",  ".omp_",    "._loopfn", ".extracted",
                                     ".actor", ".destroy", ".resume", ".cleanup", ".resolver"};
  if (std::ranges::any_of(kPartSuffixes,
                          [&](const char* suffix) { return symbol.find(suffix) != symbol.npos; }))
    return false;
  symbol = symbol.substr(0, symbol.find_first_of(".@"));
  // Fortran appends an underscore.
  if (symbol == name || (symbol.ends_with('_') && symbol.substr(0, symbol.size() - 1) == name)) return true;
  const std::string text =
      remove_brackets(absl::StrReplaceAll(demangle_symbol(symbol), {{"(anonymous namespace)::", ""}}));
  if (text.find(")::") != std::string::npos || text.find("thunk to ") != std::string::npos) return false;
  const std::string_view head = std::string_view(text).substr(0, text.find('('));
  if (!head.ends_with(name)) return false;
  const std::string_view scope = head.substr(0, head.size() - name.size());
  return scope.empty() || scope.ends_with("::") || scope.ends_with(' ');
}

bool is_source_line(std::string_view location) {
  const size_t colon = location.rfind(':');
  return colon != std::string_view::npos && colon > 0 && parse_unsigned<uint64_t>(location.substr(colon + 1));
}

LoadedTable load_function_address_table(DebugFileSearch& search) {
  if (ElfFilePointer file = search.find_file_with(".symtab"))
    return {AnswerQuality::kFull, std::make_unique<FunctionAddressTable>(std::move(file))};
  return {search.get_quality_without_debug_file(), std::make_unique<FunctionAddressTable>(search.get_file())};
}

LoadedTable load_line_address_table(DebugFileSearch& search) {
  return DebugUnits::load_table(search, find_line);
}

std::optional<CodeLocations> find_code_locations(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                                 std::string_view location, bool is_optional) {
  const Topic topic = is_source_line(location) ? Topic::kLineAddresses : Topic::kFunctionAddresses;
  const auto answer = find_answer(queries, file, topic, location, /*variant=*/0, is_optional);
  if (!answer) return std::nullopt;
  return decode_value<CodeLocations>(answer->view).value_or(CodeLocations());
}

}  // namespace tgfs::symbols
