// `ulimit -v`, beyond which an allocation fails and ends the process.
#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdint>

namespace tgfs {

// Returns whether `byte_count` more bytes leave enough address space for allocations that nothing accounts.
inline bool has_free_address_space(uint64_t byte_count) {
  constexpr uint64_t kMinFreeBytes = uint64_t{16} << 20;
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return true;
  const uint64_t size = byte_count + kMinFreeBytes;
  void* const probe = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (probe == MAP_FAILED) return false;
  munmap(probe, size);
  return true;
}

// The check that this process's memory budgets make before they grow. A daemon sets it to
// has_free_address_space at its start. The protocol, which uses the budgets, itself makes no system call.
inline bool (*budget_address_space_check)(uint64_t byte_count) = nullptr;

}  // namespace tgfs
