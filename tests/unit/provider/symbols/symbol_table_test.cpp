#include "provider/symbols/symbol_table.h"

#include <gtest/gtest.h>

namespace tgfs::symbols {
namespace {

class SymbolTableTest : public testing::Test {
 protected:
  void add_symbol(std::string_view name, uint64_t start, uint64_t size, int binding = STB_GLOBAL) {
    symbols_.push_back({.st_name = static_cast<uint32_t>(names_.size()),
                        .st_info = static_cast<uint8_t>(ELF64_ST_INFO(binding, STT_FUNC)),
                        .st_shndx = 1,
                        .st_value = start,
                        .st_size = size});
    names_.append(name).push_back('\0');
  }

  // Returns `NAME<END` for each of the function starts `addresses`.
  std::string find_names(std::initializer_list<uint64_t> addresses) {
    SymbolTable table;
    table.add_symbols(symbols_, names_);
    return find_names(table, addresses);
  }

  SymbolTable load_from_file() const {
    const size_t table_size = symbols_.size() * sizeof(Elf64_Sym);
    const size_t table_offset = sizeof(Elf64_Ehdr) + 3 * sizeof(Elf64_Shdr);
    const Elf64_Ehdr header{
        .e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
        .e_shoff = sizeof(Elf64_Ehdr),
        .e_shentsize = sizeof(Elf64_Shdr),
        .e_shnum = 3};
    const std::array<Elf64_Shdr, 3> sections = {
        {{},
         {.sh_type = SHT_SYMTAB, .sh_offset = table_offset, .sh_size = table_size, .sh_link = 2},
         {.sh_type = SHT_STRTAB, .sh_offset = table_offset + table_size, .sh_size = names_.size()}}};
    std::string image(reinterpret_cast<const char*>(&header), sizeof header);
    image.append(reinterpret_cast<const char*>(sections.data()), sizeof sections);
    image.append(reinterpret_cast<const char*>(symbols_.data()), table_size).append(names_);
    const ElfFilePointer file = ElfFile::open_image(std::move(image), std::make_shared<QueryProgress>());
    SymbolTable table;
    table.add_section(file, *file->find_section(SHT_SYMTAB));
    return table;
  }

  static std::string find_names(SymbolTable& table, std::initializer_list<uint64_t> addresses) {
    std::vector<NameQuestion> questions;
    for (const uint64_t address : addresses) questions.push_back({address, true});
    std::string text;
    for (const FoundSymbol& symbol : table.find_symbols(questions)) {
      text += fmt::format("{}<{} ", symbol.name, static_cast<int64_t>(symbol.end));
    }
    return text;
  }

 private:
  std::vector<Elf64_Sym> symbols_;
  std::string names_{'\0'};
};

TEST_F(SymbolTableTest, PrefersTheInnermostSymbolAndThenAGlobalAlias) {
  add_symbol("inner", 120, 10, STB_LOCAL);
  add_symbol("local", 100, 50, STB_LOCAL);
  add_symbol("global@@VERSION_1", 100, 50);
  add_symbol("weak", 100, 50, STB_WEAK);
  add_symbol("label", 110, 0);
  EXPECT_EQ(find_names({99, 100, 110, 125, 130, 150}),
            "<100 global<120 global<120 inner<130 global<150 <-1 ");
}

TEST_F(SymbolTableTest, GivesEqualNamesInEachPassOverALargeTable) {
  add_symbol("first_alias", 100, 50);
  add_symbol("local", 200, 50, STB_LOCAL);
  for (uint64_t index = 0; index < 200'000; ++index)
    add_symbol(fmt::format("f{}", index), 1000 + 10 * index, 10);
  add_symbol("second_alias", 100, 50);
  add_symbol("global", 200, 50);
  add_symbol("inner", 120, 10);
  SymbolTable table = load_from_file();
  for (int pass = 0; pass < 3; ++pass) {
    EXPECT_EQ(find_names(table, {100, 125, 200, 656'335, 656'345, 2'000'995}),
              "first_alias<120 inner<130 global<250 f65533<656340 f65534<656350 f199999<2001000 ");
  }
}

TEST_F(SymbolTableTest, SymbolOfSizeZeroDoesNotNameTheFollowingFunction) {
  add_symbol("unsized", 100, 0);
  add_symbol("next", 200, 10);
  EXPECT_EQ(find_names({100, 150}), "unsized<200 <200 ");
}

}  // namespace
}  // namespace tgfs::symbols
