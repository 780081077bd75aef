#include "provider/unwind/module.h"

#include <fmt/format.h>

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

std::shared_ptr<const CodeLocation> Module::find_location(uint64_t file_offset) {
  const std::lock_guard lock(mutex_);
  return find_or_compute(locations_, file_offset, [&] {
    return std::make_shared<const CodeLocation>(
        resolve_location(file_->find_code_address(file_offset).value_or(0)));
  });
}

std::vector<std::string> Module::find_source_frames(uint64_t file_offset) {
  const auto location = find_location(file_offset);
  if (location->rules.is_signal_frame) return {location->function_name};
  const std::lock_guard lock(mutex_);
  return find_or_compute(source_frames_, file_offset, [&] {
    return get_debug_info().format_source_frames(file_->find_code_address(file_offset).value_or(0),
                                                 location->function_name);
  });
}

void Module::load_tables() {
  has_tables_ = true;
  exception_frames_.reset(dwarf_getcfi_elf(file_->get_handle()));
  debug_file_ = find_debug_file(*file_, path_);
  symbols_ = read_static_symbols(*file_);
  if (symbols_.symbols.empty() && debug_file_) symbols_ = read_static_symbols(*debug_file_);
  if (symbols_.symbols.empty()) symbols_ = read_dynamic_symbols(*file_);
}

DebugInfo& Module::get_debug_info() {
  return debug_info_ ? *debug_info_ : debug_info_.emplace(debug_file_ ? *debug_file_ : *file_);
}

CodeLocation Module::resolve_location(uint64_t address) {
  if (!has_tables_) load_tables();
  auto rules = find_frame_rules(exception_frames_.get(), address);
  if (!rules) rules = find_frame_rules(get_debug_info().get_frame_information(), address);
  if (!rules) rules = make_frame_pointer_rules();
  if (rules->is_signal_frame) return {"[signal frame]", std::move(*rules)};

  const std::string_view symbol = find_symbol_name(symbols_, address);
  return {symbol.empty() ? fmt::format("[{}]", path_.filename().string()) : demangle_symbol(symbol),
          std::move(*rules)};
}

}  // namespace tgfs::unwind
