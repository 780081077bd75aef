// The names, lines and call frame information of one executable or shared library.
#pragma once

#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "provider/symbols/debug_info.h"
#include "provider/symbols/elf_file.h"
#include "provider/symbols/symbol_table.h"
#include "provider/unwind/frame_rules.h"

namespace tgfs::unwind {

// Thread-safe. Loads each table at its first use. All addresses are link-time addresses.
class Module {
 public:
  Module(std::unique_ptr<ElfFile> file, std::filesystem::path path);

  // Returns an empty string if no symbol covers `address`.
  std::string find_function_name(uint64_t address);
  // See DebugInfo::format_source_frames.
  std::vector<std::string> find_source_frames(uint64_t address, const std::string& function_name);
  std::optional<FrameRules> find_rules(uint64_t address);

 private:
  void load_tables();
  DebugInfo& get_debug_info();

  const std::unique_ptr<ElfFile> file_;
  const std::filesystem::path path_;

  std::mutex mutex_;  // Guards the libelf handles and the members below.
  bool has_tables_ = false;
  std::unique_ptr<ElfFile> debug_file_;
  SymbolTable symbols_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> exception_frames_{nullptr, dwarf_cfi_end};
  std::optional<DebugInfo> debug_info_;
  std::unordered_map<uint64_t, std::string> function_names_;
  std::unordered_map<uint64_t, std::vector<std::string>> source_frames_;
};

}  // namespace tgfs::unwind
