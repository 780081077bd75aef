// The part of AddressSpace that names and unwinds code which a JIT compiler has registered.
#include <algorithm>

#include "provider/process/capture/address_space.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {

constexpr size_t kMaxHintCount = 32;

unwind::GeneratedFunction AddressSpace::find_generated_function(uint64_t address) {
  const auto [position, is_new] = epoch_.generated_functions.try_emplace(address);
  unwind::GeneratedFunction& function = position->second;
  if (!is_new) return function;
  // A hidden descriptor costs the resolvers a search of every file, and so comes last.
  for (const bool are_hidden : {false, true}) {
    auto& objects = epoch_.jit_objects[are_hidden ? 1 : 0];
    if (!objects) {
      const std::vector<uint64_t> descriptors = list_jit_descriptors(are_hidden);
      std::unique_lock lock(layout_->mutex);
      const std::vector<uint64_t> hints = layout_->runtimes.jit_entry_hints;
      lock.unlock();
      objects = std::make_unique<symbols::JitObjects>(get_memory(), descriptors, hints);
    }
    const std::optional<uint64_t> entry = objects->find_entry(get_memory(), address);
    if (!entry) continue;
    function.name = objects->find_name(get_memory(), address);
    if (auto rules = objects->find_rules(get_memory(), address))
      function.rules = std::make_shared<const unwind::FrameRules>(std::move(*rules));
    const std::lock_guard lock(layout_->mutex);
    std::vector<uint64_t>& hints = layout_->runtimes.jit_entry_hints;
    std::erase(hints, *entry);
    if (hints.size() == kMaxHintCount) hints.erase(hints.begin());
    hints.push_back(*entry);
    break;
  }
  return function;
}

std::vector<uint64_t> AddressSpace::list_jit_descriptors(bool are_hidden) {
  const size_t index = are_hidden ? 1 : 0;
  if (const std::lock_guard lock(get_complete_layout().mutex); layout_->runtimes.jit_descriptors[index])
    return layout_->runtimes.jit_descriptors[index].value_or(std::vector<uint64_t>());
  if (are_hidden && get_file_rule_source() == nullptr) return {};
  const size_t failed_read_count = get_failed_read_count();
  std::vector<uint64_t> descriptors;
  bool is_complete = true;
  for (const unwind::LoadedFilePointer& file :
       list_files([](std::string_view path) { return path.starts_with('/'); })) {
    if (are_hidden) {
      const Result<uint64_t> address = get_file_rule_source()->find_jit_descriptor(file);
      is_complete &= address.has_value();
      if (address.value_or(0) != 0) descriptors.push_back(file->load_bias + *address);
    } else if (const auto address = unwind::find_dynamic_symbol(pages_, *file, symbols::kJitDescriptorName)) {
      descriptors.push_back(*address);
    }
  }
  const std::lock_guard lock(layout_->mutex);
  if (is_complete && get_failed_read_count() == failed_read_count)
    layout_->runtimes.jit_descriptors[index] = descriptors;
  return descriptors;
}

}  // namespace tgfs::process
