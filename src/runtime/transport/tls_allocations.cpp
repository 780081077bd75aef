#include "runtime/transport/tls_allocations.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <new>
#include <string_view>

#include "base/common/prefetch.h"

namespace tgfs {
namespace {

// These allocate the connection, its session, its BIO and its cipher contexts. A wrong name costs only time.
constexpr std::array<std::string_view, 5> kRecordStateFiles{"ssl_lib.c", "ssl_sess.c", "bio_lib.c",
                                                            "evp_enc.c", "cipher_aes_gcm.c"};
// The part of a record buffer that a node server's request or reply uses.
constexpr size_t kShortRecordBytes = 640;

// Precedes each allocation.
struct alignas(std::max_align_t) Header {
  size_t size;
  bool is_from_malloc;
};

constinit thread_local TlsAllocations* recorded_allocations = nullptr;

Header* get_header(void* pointer) { return static_cast<Header*>(pointer) - 1; }

// The temporaries of a record come from operator new, like the other objects of the event loop. Those of a
// handshake would leave gaps between them.
void* allocate(size_t size, const char* file, int /*line*/) {
  if (size == 0 || size > PTRDIFF_MAX) return nullptr;
  const bool is_recorded = recorded_allocations != nullptr;
  const size_t total_size = sizeof(Header) + size;
  void* const memory = is_recorded ? std::malloc(total_size) : operator new(total_size, std::nothrow);
  if (memory == nullptr) return nullptr;
  void* const pointer = new (memory) Header{size, is_recorded} + 1;
  if (is_recorded) recorded_allocations->add_block(pointer, size, file != nullptr ? file : "");
  return pointer;
}

void deallocate(void* pointer, const char* /*file*/, int /*line*/) {
  if (pointer == nullptr) return;
  if (recorded_allocations != nullptr) recorded_allocations->remove_block(pointer);
  Header* const header = get_header(pointer);
  header->is_from_malloc ? std::free(header) : operator delete(header);
}

void* reallocate(void* pointer, size_t size, const char* file, int line) {
  void* const result = allocate(size, file, line);
  if (pointer != nullptr && result != nullptr)
    std::memcpy(result, pointer, std::min(size, get_header(pointer)->size));
  if (result != nullptr || size == 0) deallocate(pointer, file, line);
  return result;
}

}  // namespace

TlsAllocations::Recorder::Recorder(TlsAllocations& allocations) { recorded_allocations = &allocations; }

TlsAllocations::Recorder::~Recorder() { recorded_allocations = nullptr; }

void TlsAllocations::install_allocator() {
  [[maybe_unused]] static const int result = CRYPTO_set_mem_functions(allocate, reallocate, deallocate);
}

void TlsAllocations::add_block(void* pointer, size_t size, std::string_view source_file) {
  const auto is_source = [source_file](std::string_view name) { return source_file.ends_with(name); };
  if (size > SSL3_RT_MAX_PLAIN_LENGTH) {
    blocks_.push_back({std::bit_cast<uintptr_t>(pointer), kShortRecordBytes});
  } else if (size > kCacheLineBytes && std::ranges::any_of(kRecordStateFiles, is_source)) {
    blocks_.push_back({std::bit_cast<uintptr_t>(pointer), size});
  }
}

void TlsAllocations::remove_block(void* pointer) {
  const auto* block = std::ranges::find(blocks_, std::bit_cast<uintptr_t>(pointer), &AddressRange::address);
  if (block != blocks_.end()) blocks_.erase(block);
}

void TlsAllocations::prefetch_blocks() const {
  for (const AddressRange& block : blocks_) prefetch_page_tables(block);
  for (const AddressRange& block : blocks_) prefetch_range(block);
}

}  // namespace tgfs
