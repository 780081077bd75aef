#include "runtime/transport/tls_scratch.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdlib>
#include <cstring>

namespace tgfs {
namespace {

// Thread-safe, because another thread may destroy a link that still has a block.
template <size_t kBlockBytes, size_t kBlockCount>
class BlockPool {
 public:
  // Returns null if all blocks are in use.
  void* allocate_block() {
    for (size_t index = 0; index < kBlockCount; ++index) {
      if (!is_used_[index].exchange(true, std::memory_order_acquire)) return &storage_[index * kBlockBytes];
    }
    return nullptr;
  }

  // Returns false if `pointer` is not from this pool.
  bool free_block(const void* pointer) {
    if (!contains(pointer)) return false;
    is_used_[get_offset(pointer) / kBlockBytes].store(false, std::memory_order_release);
    return true;
  }

  bool contains(const void* pointer) const { return get_offset(pointer) < storage_.size(); }

 private:
  size_t get_offset(const void* pointer) const {
    return std::bit_cast<uintptr_t>(pointer) - std::bit_cast<uintptr_t>(storage_.data());
  }

  std::array<std::atomic<bool>, kBlockCount> is_used_{};
  alignas(std::max_align_t) std::array<std::byte, kBlockBytes * kBlockCount> storage_{};
};

constexpr size_t kSmallBlockBytes = 64;  // For the state of the encoder of one record.
constexpr size_t kRecordBlockBytes = SSL3_RT_MAX_PLAIN_LENGTH + 2048;

// The small blocks and the start of the first buffer share a page. A link keeps a buffer only while it has a
// partial record.
struct alignas(2048) Scratch {
  BlockPool<kSmallBlockBytes, 4> small_blocks;
  BlockPool<kRecordBlockBytes, 2> record_blocks;
};

constinit Scratch scratch;
constinit thread_local bool is_in_scope = false;

void* allocate_memory(size_t size, const char* /*file*/, int /*line*/) {
  void* pointer = nullptr;
  if (is_in_scope && size <= kSmallBlockBytes) pointer = scratch.small_blocks.allocate_block();
  if (is_in_scope && size > SSL3_RT_MAX_PLAIN_LENGTH && size <= kRecordBlockBytes)
    pointer = scratch.record_blocks.allocate_block();
  return pointer != nullptr ? pointer : std::malloc(size);
}

void free_memory(void* pointer, const char* /*file*/, int /*line*/) {
  if (pointer != nullptr && !scratch.small_blocks.free_block(pointer) &&
      !scratch.record_blocks.free_block(pointer))
    std::free(pointer);
}

void* reallocate_memory(void* pointer, size_t size, const char* file, int line) {
  const bool is_small = scratch.small_blocks.contains(pointer);
  if (!is_small && !scratch.record_blocks.contains(pointer)) return std::realloc(pointer, size);
  void* const copy = std::malloc(size);
  if (copy == nullptr) return nullptr;
  std::memcpy(copy, pointer, std::min(size, is_small ? kSmallBlockBytes : kRecordBlockBytes));
  free_memory(pointer, file, line);
  return copy;
}

}  // namespace

void install_tls_allocator() {
  [[maybe_unused]] static const int result =
      CRYPTO_set_mem_functions(allocate_memory, reallocate_memory, free_memory);
}

TlsScratchScope::TlsScratchScope() { is_in_scope = true; }

TlsScratchScope::~TlsScratchScope() { is_in_scope = false; }

}  // namespace tgfs
