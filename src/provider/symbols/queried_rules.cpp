#include "provider/symbols/queried_rules.h"

#include <algorithm>

#include "provider/symbols/jit_descriptor.h"
#include "provider/symbols/rule_table.h"

namespace tgfs::symbols {

// Stands for the JIT descriptor in CodeAddresses.
constexpr uint64_t kJitDescriptorKey = UINT64_MAX;

Result<std::optional<unwind::FrameRules>> QueriedRules::find_rules(const unwind::LoadedFilePointer& file,
                                                                   uint64_t address) {
  auto rules = find_frame_rules(queries_, file, address);
  if (!rules) missing_addresses_.emplace_back(file, address);
  return rules;
}

Result<uint64_t> QueriedRules::find_jit_descriptor(const unwind::LoadedFilePointer& file) {
  auto address = symbols::find_jit_descriptor(queries_, file);
  if (!address) missing_addresses_.emplace_back(file, kJitDescriptorKey);
  return address;
}

bool have_rules_arrived(QueryContext& queries, const CodeAddresses& addresses) {
  return std::ranges::any_of(addresses, [&queries](const auto& missing) {
    if (missing.second == kJitDescriptorKey)
      return find_jit_descriptor(queries, missing.first).value_or(0) != 0;
    return find_frame_rules(queries, missing.first, missing.second).value_or(std::nullopt).has_value();
  });
}

}  // namespace tgfs::symbols
