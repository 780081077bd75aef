// Tells a caller that a lack of descriptors has falsified what it has read, although its callees ignore
// errors.
#pragma once

#include <cerrno>
#include <cstdint>

namespace tgfs {

// The calls of this thread that have failed for that cause.
inline thread_local uint64_t descriptor_shortage_count = 0;

inline void count_descriptor_shortage(int code) {
  if (code == EMFILE || code == ENFILE) ++descriptor_shortage_count;
}

}  // namespace tgfs
