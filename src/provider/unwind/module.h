// An executable or shared library, with caches that every process that maps it shares.
#pragma once

#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "provider/symbols/debug_info.h"
#include "provider/symbols/elf_file.h"
#include "provider/symbols/symbol_table.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::unwind {

// What is known about one instruction.
struct CodeLocation {
  std::string function_name;  // `[FILE]` if no symbol covers the instruction.
  FrameRules rules;
};

// Thread-safe. Loads each table at its first use.
class Module {
 public:
  Module(std::unique_ptr<ElfFile> file, std::filesystem::path path);

  bool is_modified() const { return file_->is_modified(); }

  std::shared_ptr<const CodeLocation> find_location(uint64_t file_offset);
  // See DebugInfo::format_source_frames.
  std::vector<std::string> find_source_frames(uint64_t file_offset);

 private:
  void load_tables();
  DebugInfo& get_debug_info();
  CodeLocation resolve_location(uint64_t address);

  const std::unique_ptr<ElfFile> file_;
  const std::filesystem::path path_;

  std::mutex mutex_;  // Guards the libelf handles and the members below.
  bool has_tables_ = false;
  std::unique_ptr<ElfFile> debug_file_;
  SymbolTable symbols_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> exception_frames_{nullptr, dwarf_cfi_end};
  std::optional<DebugInfo> debug_info_;
  std::unordered_map<uint64_t, std::shared_ptr<const CodeLocation>> locations_;
  std::unordered_map<uint64_t, std::vector<std::string>> source_frames_;
};

}  // namespace tgfs::unwind
