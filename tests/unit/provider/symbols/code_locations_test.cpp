#include "provider/symbols/code_locations.h"

#include <gtest/gtest.h>

namespace tgfs::symbols {
namespace {

TEST(CodeLocationsTest, FunctionNameMatchesItsEntries) {
  for (const char* symbol :
       {"solve", "solve_", "solve.constprop.0", "solve@@V1", "_Z5solvei", "_ZN4Grid5solveEv",
        "_Z5solveIdEvT_", "_ZN12_GLOBAL__N_15solveEv", "_Z5solveB5cxx11v", "__grid_MOD_solve"})
    EXPECT_TRUE(is_function_symbol(symbol, "solve")) << symbol;
  EXPECT_TRUE(is_function_symbol("_ZN5ocean4GridIfE5solveEv", "Grid::solve"));
}

TEST(CodeLocationsTest, FunctionNameMatchesNoPartOrOtherFunction) {
  for (const char* symbol :
       {"resolve", "solve2", "solve.cold", "solve.part.0", "solve._omp_fn.0", "solve_._omp_fn.1",
        "solve.omp_outlined", "solve.resolver", "_Z7resolvev", "_ZN5solve3runEv", "_ZZ5solvevENKUlvE_clEv",
        "_ZThn8_N4Grid5solveEv", "_Z3run5solve"})
    EXPECT_FALSE(is_function_symbol(symbol, "solve")) << symbol;
  EXPECT_FALSE(is_function_symbol("_ZN7SubGrid5solveEv", "Grid::solve"));
}

TEST(CodeLocationsTest, SourceLineEndsWithANumber) {
  EXPECT_TRUE(is_source_line("src/grid.c:42"));
  for (const char* location : {"Grid::solve", "solve", ":42", "grid.c:"})
    EXPECT_FALSE(is_source_line(location));
}

}  // namespace
}  // namespace tgfs::symbols
