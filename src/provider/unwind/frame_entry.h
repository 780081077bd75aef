// Call frame information from the `.eh_frame` that a process has mapped.
#pragma once

#include "provider/unwind/elf_image.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::unwind {

// Returns the rules for the link-time `address`, or nothing if `.eh_frame_hdr` is missing or does not cover
// it. Reads only the pages of a binary search, one FDE and its CIE.
std::optional<FrameRules> read_frame_rules(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                           uint64_t address);

// The same for the CIEs and FDEs `records`, which are at `records_address` in an object with `header`. Does
// not set `function_start`.
std::optional<FrameRules> decode_frame_rules(const Elf64_Ehdr& header, std::string_view records,
                                             uint64_t records_address, uint64_t address);

}  // namespace tgfs::unwind
