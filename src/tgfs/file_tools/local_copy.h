// A local file that replaces another only when it is whole and on the disk.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "base/common/file_descriptor.h"

namespace tgfs::tools {

// The destructor removes an unfinished copy.
class LocalCopy {
 public:
  static Result<std::unique_ptr<LocalCopy>> create_for(std::filesystem::path path);
  LocalCopy(const LocalCopy&) = delete;
  LocalCopy& operator=(const LocalCopy&) = delete;
  ~LocalCopy();

  Status append_bytes(std::string_view bytes);
  // An existing file keeps its mode. The name is on the disk only after `sync_directory`.
  Status install_file(mode_t new_file_mode);

 private:
  explicit LocalCopy(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileDescriptor file_;
  bool has_name_ = false;
};

// Skips a directory that this user cannot read.
Status sync_directory(const std::filesystem::path& path);

}  // namespace tgfs::tools
