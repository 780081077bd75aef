// The layout of glibc's thread descriptor, to which a pthread_t points.
#pragma once

#include <cstdint>

namespace tgfs::process {

// Of the member `tid`. glibc publishes it to libthread_db as _thread_db_pthread_tid.
#if defined(__x86_64__)
inline constexpr uint64_t kPthreadThreadIdOffset = 720;
#elif defined(__aarch64__)
inline constexpr uint64_t kPthreadThreadIdOffset = 208;
#endif

}  // namespace tgfs::process
