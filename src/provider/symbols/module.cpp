#include "provider/symbols/module.h"

#include "provider/symbols/debug_file.h"
#include "provider/symbols/demangle.h"

namespace tgfs::unwind {
namespace {

// About 1 KB each.
constexpr size_t kMaxCachedLocationCount = 8192;

template <typename Value, typename Function>
Value find_or_compute(std::unordered_map<uint64_t, Value>& cache, uint64_t key, Function compute_value) {
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  if (cache.size() == kMaxCachedLocationCount) cache.clear();
  return cache.emplace(key, compute_value()).first->second;
}

}  // namespace

Module::Module(std::unique_ptr<ElfFile> file, std::filesystem::path path)
    : file_(std::move(file)), path_(std::move(path)) {}

std::string Module::find_function_name(uint64_t address) {
  const std::lock_guard lock(mutex_);
  return find_or_compute(function_names_, address, [&] {
    load_tables();
    return demangle_symbol(find_symbol_name(symbols_, address));
  });
}

std::vector<std::string> Module::find_source_frames(uint64_t address, const std::string& function_name) {
  const std::lock_guard lock(mutex_);
  return find_or_compute(source_frames_, address, [&] {
    load_tables();
    return get_debug_info().format_source_frames(address, function_name);
  });
}

std::optional<FrameRules> Module::find_rules(uint64_t address) {
  const std::lock_guard lock(mutex_);
  load_tables();
  auto rules = find_frame_rules(exception_frames_.get(), address);
  return rules ? rules : find_frame_rules(get_debug_info().get_frame_information(), address);
}

void Module::load_tables() {
  if (std::exchange(has_tables_, true)) return;
  exception_frames_.reset(dwarf_getcfi_elf(file_->get_handle()));
  debug_file_ = find_debug_file(*file_, path_);
  symbols_ = read_static_symbols(*file_);
  if (symbols_.symbols.empty() && debug_file_) symbols_ = read_static_symbols(*debug_file_);
  if (symbols_.symbols.empty()) symbols_ = read_dynamic_symbols(*file_);
}

DebugInfo& Module::get_debug_info() {
  return debug_info_ ? *debug_info_ : debug_info_.emplace(debug_file_ ? *debug_file_ : *file_);
}

}  // namespace tgfs::unwind
