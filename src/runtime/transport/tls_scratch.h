// Memory for the temporary allocations of libssl's record layer. All links share it, so it stays in the
// cache.
#pragma once

namespace tgfs {

// Precedes OpenSSL's first allocation. Otherwise OpenSSL keeps malloc, which is only slower.
void install_tls_allocator();

// While it exists, this thread's allocations in OpenSSL prefer the shared blocks. Only reads and writes of
// records may run meanwhile: a long-lived object would keep its block from all links.
class TlsScratchScope {
 public:
  TlsScratchScope();
  TlsScratchScope(const TlsScratchScope&) = delete;
  TlsScratchScope& operator=(const TlsScratchScope&) = delete;
  ~TlsScratchScope();
};

}  // namespace tgfs
