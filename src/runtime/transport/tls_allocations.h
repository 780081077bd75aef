// The memory of one TLS connection. OpenSSL's objects are opaque, so only its allocator knows their
// addresses.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "base/common/prefetch.h"

namespace tgfs {

class TlsAllocations {
 public:
  // While it exists, this thread's calls of OpenSSL's allocator are recorded in `allocations`.
  class Recorder {
   public:
    explicit Recorder(TlsAllocations& allocations);
    Recorder(const Recorder&) = delete;
    Recorder& operator=(const Recorder&) = delete;
    ~Recorder();
  };

  // Precedes OpenSSL's first allocation.
  static void install_allocator();

  // Ignores a block that records do not use. `source_file` is OpenSSL's.
  void add_block(void* pointer, size_t size, std::string_view source_file);
  void remove_block(void* pointer);
  // Prefetches what a short record needs. Otherwise OpenSSL takes about 20 dependent cache misses for it.
  void prefetch_blocks() const;

 private:
  absl::InlinedVector<AddressRange, 8> blocks_;  // Only hints: one may have been freed.
};

}  // namespace tgfs
