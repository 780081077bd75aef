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

TEST_F(SymbolTableTest, SymbolOfSizeZeroDoesNotNameTheFollowingFunction) {
  add_symbol("unsized", 100, 0);
  add_symbol("next", 200, 10);
  EXPECT_EQ(find_names({100, 150}), "unsized<200 <200 ");
}

}  // namespace
}  // namespace tgfs::symbols
