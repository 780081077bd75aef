#include "provider/symbols/queried_rules.h"

#include <algorithm>

#include "provider/symbols/rule_table.h"

namespace tgfs::symbols {

Result<std::optional<unwind::FrameRules>> QueriedRules::find_rules(const unwind::LoadedFilePointer& file,
                                                                   uint64_t address) {
  auto rules = find_frame_rules(queries_, file, address);
  if (!rules) missing_addresses_.emplace_back(file, address);
  return rules;
}

bool have_rules_arrived(QueryContext& queries, const CodeAddresses& addresses) {
  return std::ranges::any_of(addresses, [&queries](const auto& missing) {
    return find_frame_rules(queries, missing.first, missing.second).value_or(std::nullopt).has_value();
  });
}

}  // namespace tgfs::symbols
