// The text of stacks of raw frames.
#pragma once

#include "base/common/lru_cache.h"
#include "provider/symbols/module.h"
#include "provider/unwind/stack.h"

namespace tgfs::unwind {

enum class FrameStyle : uint8_t { kFunction, kSource };

// Thread-safe.
class Symbolizer : public FileRuleSource {
 public:
  // Returns one line a frame, each starting with `indent`. An incomplete stack starts with `[truncated]`.
  std::string format_stack(const Stack& stack, FrameStyle style, std::string_view indent = "");

  Result<std::optional<FrameRules>> find_rules(const LoadedFilePointer& file, uint64_t address) override;

 private:
  std::shared_ptr<Module> find_module(const LoadedFile& file);

  // Each module holds up to two descriptors.
  LruCache<Digest, Module> modules_{128};
};

}  // namespace tgfs::unwind
