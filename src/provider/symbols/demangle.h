// Source-level names of linker symbols.
#pragma once

#include <string>
#include <string_view>

namespace tgfs::symbols {

// Demangles a symbol of C++ or Rust, and a Fortran module procedure of gfortran, Intel Fortran or LLVM Flang
// as `module::procedure`. Returns any other symbol unchanged.
std::string demangle_symbol(std::string_view symbol);

}  // namespace tgfs::symbols
