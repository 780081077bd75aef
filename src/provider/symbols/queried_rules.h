// Gives the unwinder the call frame information from a file's resolver, during one capture.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::symbols {

using CodeAddresses = std::vector<std::pair<unwind::LoadedFilePointer, uint64_t>>;

// Not thread-safe.
class QueriedRules final : public unwind::FileRuleSource {
 public:
  explicit QueriedRules(QueryContext& queries) : queries_(queries) {}

  Result<std::optional<unwind::FrameRules>> find_rules(const unwind::LoadedFilePointer& file,
                                                       uint64_t address) override;
  Result<uint64_t> find_jit_descriptor(const unwind::LoadedFilePointer& file) override;
  // Returns the addresses whose answer was missing.
  CodeAddresses take_missing_addresses() { return std::move(missing_addresses_); }

 private:
  QueryContext& queries_;
  CodeAddresses missing_addresses_;
};

// Whether one of `addresses` now has rules or a JIT descriptor, with which another capture may find other
// callers.
bool have_rules_arrived(QueryContext& queries, const CodeAddresses& addresses);

}  // namespace tgfs::symbols
