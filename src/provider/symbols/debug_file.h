// The search for the files that hold the symbols and the debug information of a stripped file.
#pragma once

#include <filesystem>

#include "provider/symbols/elf_file.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::symbols {

inline constexpr std::string_view kSplitSectionName = ".debug_info.dwo";

// Describes a debug file, together with the build ID of the stripped file.
struct DebugLink {
  std::string section_name;  // That it must have.
  std::string file_name;     // From `.gnu_debuglink`, or empty. For a `.dwo` file, relative to `directory`.
  uint64_t checksum = 0;     // For a `.dwo` file, the ID of its unit.
  std::string directory;
  std::string build_id;  // Only of a supplementary file, whose path is `file_name`.

  TGFS_FIELDS(section_name, file_name, checksum, directory, build_id)
};

// Opens a loaded file and its debug files. Searches gdb's default locations, first under the root directory
// of the process and then under the node server's, and last asks debuginfod.
class DebugFileSearch {
 public:
  DebugFileSearch(const unwind::LoadedFile& loaded_file, const QueryParameters& parameters);

  // See QueryableFile.
  static Result<bool> has_debug_file(const unwind::LoadedFile& loaded_file, const DebugLink& link,
                                     bool may_download);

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
  bool has_lacked_descriptors() const { return lookup_error_ && lookup_error_->code == EMFILE; }
  // The debug file that a search did not find, if another host could have one.
  const std::optional<DebugLink>& get_missing_link() const { return missing_link_; }

 private:
  DebugFileSearch(const unwind::LoadedFile& loaded_file, ProgressPointer progress,
                  std::optional<TimePoint> download_deadline)
      : loaded_file_(loaded_file), progress_(std::move(progress)), download_deadline_(download_deadline) {}

  ElfFilePointer find_linked_file(const DebugLink& link);
  ElfFilePointer find_file(const std::string& build_id, std::vector<std::filesystem::path> paths,
                           const std::function<bool(ElfFile&)>& is_match);

  const unwind::LoadedFile& loaded_file_;
  ProgressPointer progress_;
  std::optional<TimePoint> download_deadline_;
  ElfFilePointer file_;
  std::vector<ElfFilePointer> opened_files_;
  bool is_download_pending_ = false;
  std::optional<DebugLink> missing_link_;
  std::optional<Error> lookup_error_;  // Of a path that may have the debug file.
};

// Returns the ELF file that is compressed in `.gnu_debugdata` (MiniDebugInfo), or null.
ElfFilePointer open_embedded_debug_file(ElfFile& file);

}  // namespace tgfs::symbols
