// Source-level names of linker symbols.
#pragma once

#include <string>
#include <string_view>

namespace tgfs::unwind {

// Demangles a C++ symbol, and a Fortran module procedure of gfortran or Intel Fortran as `module::procedure`.
// Returns any other symbol unchanged.
std::string demangle_symbol(std::string_view symbol);

}  // namespace tgfs::unwind
