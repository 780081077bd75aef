#include "provider/process/evidence/descriptor_state.h"

#include <utility>

#include "base/common/text.h"

namespace tgfs::process {

void DescriptorStateTracker::add_round(const DescriptorTable& descriptors) {
  const auto previous_offsets = std::exchange(offsets_, {});
  for (const auto& [link, descriptor] : descriptors) {
    const bool is_timer = link == "anon_inode:[timerfd]";
    // Other processes share the offsets of the standard outputs.
    const bool is_output = descriptor.number == STDOUT_FILENO || descriptor.number == STDERR_FILENO;
    if (!is_timer && (!link.starts_with('/') || is_output)) continue;
    const std::string text = read_file(descriptor.get_path("fdinfo")).value_or("");
    has_armed_timer_ |= is_timer && text.find("it_value: (0, 0)") == text.npos;
    const uint64_t offset = parse_leading_number(find_field(text, "pos").value_or(""));
    if (offset == 0) continue;
    const std::pair key(descriptor.number, link);
    has_advanced_ |= previous_offsets.contains(key) && offset > previous_offsets.at(key);
    offsets_[key] = offset;
  }
}

}  // namespace tgfs::process
