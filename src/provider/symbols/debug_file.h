// The search for the files that hold the symbols and the debug information of a stripped file.
#pragma once

#include <filesystem>

#include "provider/symbols/elf_file.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::symbols {

// Opens a loaded file and its debug files. Searches gdb's default locations, first under the root directory
// of the process and then under the node server's, and last asks debuginfod.
class DebugFileSearch {
 public:
  DebugFileSearch(const unwind::LoadedFile& loaded_file, const QueryParameters& parameters);

  const unwind::LoadedFile& get_loaded_file() const { return loaded_file_; }
  // Null if the file itself cannot be opened.
  const ElfFilePointer& get_file() const { return file_; }
  AnswerQuality get_quality_without_debug_file() const;
  // Returns the file itself or its debug file, whichever has `section_name`, or null.
  ElfFilePointer find_file_with(std::string_view section_name);
  // Returns the file that `.gnu_debugaltlink` of `file` names by `path` and `build_id`, or null.
  ElfFilePointer find_supplementary_file(const ElfFile& file, const std::filesystem::path& path,
                                         const std::string& build_id);

  const std::vector<ElfFilePointer>& get_opened_files() const { return opened_files_; }
  // Whether a search has ended before its download.
  bool is_download_pending() const { return is_download_pending_; }

 private:
  ElfFilePointer find_file(const std::string& build_id, std::vector<std::filesystem::path> paths,
                           const std::function<bool(ElfFile&)>& is_match);

  const unwind::LoadedFile& loaded_file_;
  ProgressPointer progress_;
  TimePoint download_deadline_;
  ElfFilePointer file_;
  std::vector<ElfFilePointer> opened_files_;
  bool is_download_pending_ = false;
};

// Returns the ELF file that is compressed in `.gnu_debugdata` (MiniDebugInfo), or null.
ElfFilePointer open_embedded_debug_file(ElfFile& file);

}  // namespace tgfs::symbols
