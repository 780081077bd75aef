#include "filter/builtin/byte_translation.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace tgfs {
namespace {

#ifdef __x86_64__
// Returns the number of bytes that it has translated. A shuffle looks up 16 elements of the table, and gives
// 0 for an index with its high bit set, which the saturating addition sets for those outside these 16.
// NOLINTBEGIN(portability-simd-intrinsics)
[[gnu::target("avx2")]] size_t translate_vectors(std::span<const uint8_t> input, const ByteTable& table,
                                                 size_t used_count, uint8_t* output) {
  constexpr size_t kRowSize = sizeof(__m128i);
  size_t offset = 0;
  for (; offset + sizeof(__m256i) <= input.size(); offset += sizeof(__m256i)) {
    __m256i indexes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&input[offset]));
    __m256i values = _mm256_setzero_si256();
    for (size_t first = 0; first < used_count; first += kRowSize) {
      const __m256i row =
          _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&table[first])));
      values = _mm256_or_si256(values,
                               _mm256_shuffle_epi8(row, _mm256_adds_epu8(indexes, _mm256_set1_epi8(0x70))));
      indexes = _mm256_sub_epi8(indexes, _mm256_set1_epi8(kRowSize));
    }
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output + offset), values);
  }
  return offset;
}
// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace

void translate_bytes(std::span<const uint8_t> input, const ByteTable& table,
                     [[maybe_unused]] size_t used_count, uint8_t* output) {
  size_t offset = 0;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) offset = translate_vectors(input, table, used_count, output);
#endif
  for (; offset < input.size(); ++offset) output[offset] = table[input[offset]];
}

}  // namespace tgfs
