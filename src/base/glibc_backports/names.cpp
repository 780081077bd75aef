// Functions of glibc 2.32.
#include <cstring>

#include "base/glibc_backports/backport.h"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
TGFS_HIDE_SYMBOL(strerrorname_np);
extern "C" const char* strerrorname_np(int code) noexcept {
  switch (code) {
#include "errno_cases.inc"
    case 0:
      return "0";
    default:
      return nullptr;
  }
}

TGFS_HIDE_SYMBOL(sigabbrev_np);
extern "C" const char* sigabbrev_np(int number) noexcept {
  switch (number) {
#include "signal_cases.inc"
    default:
      return nullptr;
  }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
