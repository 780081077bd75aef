// Passes chunks to `writev` and similar calls.
#pragma once

#include <sys/uio.h>

#include "base/common/bytes.h"

namespace tgfs {

inline iovec make_iovec(const Bytes& bytes) {
  return {const_cast<char*>(bytes.view.data()), bytes.view.size()};
}

}  // namespace tgfs
