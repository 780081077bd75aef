// The part of AddressSpace that names and unwinds code which a JIT compiler has registered.
#include "provider/process/capture/address_space.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {

unwind::GeneratedFunction AddressSpace::find_generated_function(uint64_t address) {
  // A hidden descriptor costs the resolvers a search of every file, and so comes last.
  for (const bool are_hidden : {false, true}) {
    auto& objects = epoch_.jit_objects[are_hidden ? 1 : 0];
    if (!objects) {
      const std::vector<uint64_t> descriptors = list_jit_descriptors(are_hidden);
      objects = std::make_unique<symbols::JitObjects>(get_memory(), descriptors, layout_->jit_hints);
    }
    unwind::GeneratedFunction function = objects->describe_function(get_memory(), address);
    if (function.name.empty()) continue;
    epoch_.has_generated_function = true;
    return function;
  }
  return {};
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
