#include "provider/symbols/demangle.h"

#include <gtest/gtest.h>

namespace tgfs::symbols {
namespace {

TEST(DemangleTest, DemanglesBothSchemesOfRust) {
  EXPECT_EQ(demangle_symbol("_ZN4core3ptr28drop_in_place$LT$$RF$str$GT$17h9f1c2a7be3d04851E"),
            "core::ptr::drop_in_place<&str>");
  EXPECT_EQ(demangle_symbol("_ZN3std6thread4park17h9f1c2a7be3d04851E.llvm.12"), "std::thread::park");
  EXPECT_EQ(demangle_symbol("_RNvNtCs1234_7mycrate3net4wait"), "mycrate::net::wait");
  EXPECT_EQ(demangle_symbol("_ZN3net4waitEi"), "net::wait(int)");
}

TEST(DemangleTest, DemanglesTheScopesOfFlang) {
  EXPECT_EQ(demangle_symbol("_QMoceanPstep"), "ocean::step");
  EXPECT_EQ(demangle_symbol("_QMoceanSsolverFstepPrelax"), "ocean::solver::step::relax");
  EXPECT_EQ(demangle_symbol("_QFPrelax"), "relax");
  EXPECT_EQ(demangle_symbol("_QPstep"), "step");
}

TEST(DemangleTest, LeavesOtherSymbolsUnchanged) {
  for (const char* symbol :
       {"", "_Q", "_QP", "_QQmain", "_QMoceanEgrid", "_Queue", "_R", "_Restart", "_ZN"}) {
    EXPECT_EQ(demangle_symbol(symbol), symbol);
  }
}

}  // namespace
}  // namespace tgfs::symbols
