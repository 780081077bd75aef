// Numbers that differ between hosts and processes.
#pragma once

#include <unistd.h>

#include <cstdint>

namespace tgfs {

// Returns 0 if the kernel gives no entropy.
inline uint64_t generate_random_number() {
  uint64_t number = 0;
  return getentropy(&number, sizeof number) == 0 ? number : 0;
}

}  // namespace tgfs
