// Call frame information from the `.eh_frame` that a process has mapped.
#pragma once

#include "provider/unwind/elf_image.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::unwind {

// Returns the rules for the link-time `address`, or nothing if `.eh_frame_hdr` is missing or does not cover
// it. Reads only the pages of a binary search, one FDE and its CIE.
std::optional<FrameRules> read_frame_rules(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                           uint64_t address);

}  // namespace tgfs::unwind
