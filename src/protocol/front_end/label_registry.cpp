#include "protocol/front_end/label_registry.h"

#include "base/common/stack_formats.h"

namespace tgfs {

const std::string& LabelRegistry::assign_label(const LabelClaim& claim) {
  constexpr size_t kEntryBytes = 192;
  const auto [position, is_new] = labels_.try_emplace(claim.owner, claim.label);
  std::string& label = position->second;
  if (!is_new) return label;
  // A symbol may itself end like an ordinal.
  while (const uint32_t earlier_count = owner_counts_[compute_question_key({claim.scope}, label)]++)
    label += fmt::format("{}{}", kOrdinalPrefix, earlier_count + 1);
  byte_count_ += kEntryBytes + label.size();
  return label;
}

}  // namespace tgfs
