#include "provider/python/heap_digest.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cstring>

#include "base/common/digest.h"

namespace tgfs::python {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMinPoolBytes = 4096;       // Before 3.10.
constexpr uint64_t kTypeDictDistance = 256;  // From `ob_type` to `tp_dict`.
// Mappings and position-independent executables are between these addresses.
constexpr uint64_t kMinHeapAddress = uint64_t{0x55} << 40;
constexpr uint64_t kMaxHeapAddress = uint64_t{1} << 48;
constexpr uint64_t kMaxCount = 1 << 20;  // Of references or items. Every address is larger.
constexpr uint64_t kMaxLinkFlags = 3;    // In a link of the collector.

// `struct pool_header` of obmalloc. The blocks follow it.
struct PoolHeader {
  uint64_t used_block_count;
  uint64_t free_block;
  uint64_t next_pool;
  uint64_t previous_pool;
  uint32_t arena_index;
  uint32_t size_class;
  uint32_t next_offset;  // Of the first block that was never used.
  uint32_t max_next_offset;
};

uint64_t digest_words(std::span<const uint64_t> words) {
  return compute_digest({reinterpret_cast<const char*>(words.data()), words.size_bytes()}).low;
}

}  // namespace

HeapDigester::HeapDigester(const Interpreter& interpreter, unwind::Memory& memory)
    : interpreter_(interpreter) {
  // From 3.12 on, `tp_dict` of a built-in type is null.
  const uint64_t type_offset = interpreter.layout.object_type;
  const uint64_t dict =
      memory.read_value<uint64_t>(interpreter.code_type_address + type_offset + kTypeDictDistance)
          .value_or(0);
  if (dict != 0) dict_type_address_ = memory.read_value<uint64_t>(dict + type_offset).value_or(0);
}

void HeapDigester::mask_words(std::span<uint64_t> words) const {
  for (size_t index = 0; index < words.size(); ++index) {
    const uint64_t word = words[index];
    if (word == 0) continue;                            // An address that is unknown is 0 as well.
    const std::span fields = words.subspan(index + 1);  // If `word` is an object's type.
    if (word == dict_type_address_ && fields.size() > 1) fields[1] = 0;  // `ma_version_tag`.
    if (word == interpreter_.code_type_address && !fields.empty()) {
      // From 3.11 on, the length counts the instructions and their caches, which have 2 bytes each.
      const uint64_t size =
          interpreter_.layout.code_bytecode + 2 * std::min<uint64_t>(fields[0], kPrefixBytes);
      const uint64_t header_bytes = interpreter_.layout.object_type + kWordBytes;
      std::fill_n(fields.begin(),
                  std::min(fields.size(),
                           (std::max(size, header_bytes) - header_bytes + kWordBytes - 1) / kWordBytes),
                  0);
    }
    const bool is_static = word >= interpreter_.file_start_address && word < interpreter_.file_end_address;
    if (word >= kMinHeapAddress && word < kMaxHeapAddress && !is_static) words[index] = kMinHeapAddress;
  }
}

bool HeapDigester::is_shared_container(std::span<const uint64_t> block) const {
  // The collector's two links precede the reference count. A managed dictionary adds two words.
  for (const size_t index : {2, 4}) {
    if (index + 1 >= block.size() || block[index] < 2 || block[index] > kMaxCount) continue;
    if (block[index - 1] > kMaxLinkFlags && block[index - 1] <= kMaxCount) continue;
    const uint64_t type = block[index + 1];
    const bool is_static = type >= interpreter_.file_start_address && type < interpreter_.file_end_address;
    const bool has_items = index + 2 < block.size() && block[index + 2] > 0 && block[index + 2] <= kMaxCount;
    // The heap of an executable with a fixed address is not masked.
    if (is_static ? has_items : type > kMaxCount && type <= kMinHeapAddress) return true;
  }
  return false;
}

uint64_t HeapDigester::consume_pool(std::span<uint64_t> words, uint64_t address) const {
  PoolHeader header{};
  std::memcpy(&header, words.data(), std::min(sizeof(header), words.size_bytes()));
  const size_t block_bytes = 16 * (size_t{header.size_class} + 1);
  const size_t pool_bytes = header.max_next_offset + block_bytes;
  if ((pool_bytes != kMinPoolBytes && pool_bytes != kAlignmentBytes) || pool_bytes > words.size_bytes())
    return 0;

  std::bitset<kAlignmentBytes> is_free;  // By offset.
  for (uint64_t block = header.free_block; block != 0 && !is_free[block % pool_bytes];
       block = words[block % pool_bytes / kWordBytes]) {
    is_free.set(block % pool_bytes);
  }
  uint64_t sum = 0;
  for (size_t offset = sizeof(header); offset < header.next_offset && offset <= header.max_next_offset;
       offset += block_bytes) {
    if (is_free[offset]) continue;
    const std::span block = words.subspan(offset / kWordBytes, block_bytes / kWordBytes);
    mask_words(block);
    sum += digest_words(block) *
           (is_shared_container(block) ? digest_words(std::array{address + offset}) | 1 : 1);
  }
  std::ranges::fill(words.first(pool_bytes / kWordBytes), 0);
  return sum;
}

uint64_t HeapDigester::digest_range(std::span<uint64_t> words, uint64_t start_address) const {
  uint64_t sum = 0;
  for (size_t offset = kPrefixBytes; offset < words.size_bytes(); offset += kMinPoolBytes)
    sum += consume_pool(words.subspan(offset / kWordBytes), start_address + offset - kPrefixBytes);
  mask_words(words);
  return sum + digest_words(words.subspan(kPrefixBytes / kWordBytes));
}

}  // namespace tgfs::python
