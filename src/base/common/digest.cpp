#include "base/common/digest.h"

namespace tgfs {

// Defined by kernels/digest_kernel.cpp. Debian's static libxxhash has no run-time dispatch of its own.
Digest compute_digest_baseline(const char* data, size_t size);
Digest compute_digest_avx2(const char* data, size_t size);
Digest compute_digest_avx512f(const char* data, size_t size);

Digest compute_digest(std::string_view content) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return compute_digest_avx512f(content.data(), content.size());
  if (__builtin_cpu_supports("avx2")) return compute_digest_avx2(content.data(), content.size());
#endif
  return compute_digest_baseline(content.data(), content.size());
}

}  // namespace tgfs
