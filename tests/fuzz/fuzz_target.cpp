#include "fuzz_target.h"

#include <cstdint>
#include <cstdlib>
#include <iostream>

void tgfs::require_property(bool holds, std::string_view property) {
  if (holds) return;
  std::cerr << "violated property: " << property << '\n';
  std::abort();
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tgfs::run_fuzz_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
