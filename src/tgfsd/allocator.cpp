#include "tgfsd/allocator.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <new>

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"

namespace tgfs {

// By default, glibc keeps up to 64 MiB of freed memory in each of 8 arenas for each core.
void configure_allocator(Role role) {
  // The buffers of a read of millions of members, or of a file of a few megabytes, stay below the threshold,
  // and so cause no page faults.
  const bool is_front_end = role == Role::kFrontEnd;
  const int mmap_threshold_bytes = is_front_end ? 8 << 20 : 4 << 20;
  // Each further arena takes 64 MiB of address space.
  rlimit limit{};
  const bool is_address_space_small =
      ::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur < (rlim_t{2} << 30);
  const int arena_count = is_front_end ? 2 : 8;
  ::mallopt(M_ARENA_MAX, is_address_space_small ? 1 : arena_count);
  if (pthread_attr_t attributes; limit.rlim_cur != RLIM_INFINITY && ::pthread_attr_init(&attributes) == 0) {
    ::pthread_attr_setstacksize(&attributes,
                                size_t{2} << 20);  // The default of glibc with `ulimit -s unlimited`.
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }
  ::mallopt(M_MMAP_THRESHOLD, mmap_threshold_bytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * mmap_threshold_bytes);
}

void enlarge_new_arenas() { ::mallopt(M_TOP_PAD, 1 << 20); }

void map_large_allocations() { ::mallopt(M_MMAP_THRESHOLD, 128 << 10); }

void fill_heap_gaps() {
  constexpr size_t kSizeStep = 16;
  constexpr size_t kMaxCachedSize = 1032;  // The thread's cache serves only requests of a chunk's own size.
  ::malloc_trim(0);
  // The free space at the heap's end is now less than two pages.
  const auto* gap_limit = static_cast<const char*>(::sbrk(0)) - 2 * ::sysconf(_SC_PAGESIZE);
  static void* volatile chunk = nullptr;  // A list, so that a leak checker finds them.
  for (size_t size = kMaxCachedSize * 64; size > kSizeStep;
       size = size > kMaxCachedSize ? size / 2 : size - kSizeStep) {
    // The heap follows the program's data. A sanitizer's allocator has its chunks elsewhere.
    do {
      chunk = new (::operator new(size)) void*(chunk);
    } while (chunk > &chunk && chunk < gap_limit);
  }
}

void trim_allocator(uint64_t reserved_bytes) {
  constexpr uint64_t kMaxUntrimmedBytes = uint64_t{192} << 20;
  const std::string page_counts = read_file("/proc/self/statm").value_or("");
  const uint64_t resident_bytes =
      parse_leading_number(page_counts.substr(page_counts.find(' ') + 1)) * ::sysconf(_SC_PAGESIZE);
  if (resident_bytes + reserved_bytes > kMaxUntrimmedBytes) ::malloc_trim(0);
}

}  // namespace tgfs
