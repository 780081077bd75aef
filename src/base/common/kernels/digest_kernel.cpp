// XXH3-128, compiled once for each instruction set. The build defines TGFS_DIGEST_KERNEL, the function's
// name.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/common/digest.h"

namespace tgfs {

Digest TGFS_DIGEST_KERNEL(const char* data, size_t size) {
  const XXH128_hash_t hash = XXH3_128bits(data, size);
  return {hash.low64, hash.high64};
}

}  // namespace tgfs
