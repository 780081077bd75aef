// Replaces each byte of an array by its element of a table.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace tgfs {

using ByteTable = std::array<uint8_t, UINT8_MAX + 1>;

// Each byte of `input` is below `used_count`. `output` has room for as many, and may be the start of `input`.
void translate_bytes(std::span<const uint8_t> input, const ByteTable& table, size_t used_count,
                     uint8_t* output);

}  // namespace tgfs
