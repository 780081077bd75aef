// Lookup of a process's memory mappings by address.
#pragma once

#include "provider/process/procfs.h"

namespace tgfs::process {

struct Mapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  uint64_t device = 0;
  uint64_t inode = 0;  // 0 for anonymous memory.
  bool is_executable = false;
  std::string path;
  bool is_writable = false;
  bool is_shared = false;

  bool operator==(const Mapping&) const = default;
};

// Parses the text of /proc/PID/maps.
std::vector<Mapping> parse_mappings(std::string_view text);

// `mappings` is sorted. Returns null if none contains `address`.
const Mapping* find_mapping(const std::vector<Mapping>& mappings, uint64_t address);

// Returns the mapping that contains `address` without formatting all the others (PROCMAP_QUERY). Returns
// ENOENT if there is none, and ENOTTY before Linux 6.11.
Result<Mapping> query_mapping(const FileDescriptor& maps_file, uint64_t address);

// Returns the executable mappings through PROCMAP_QUERY, or its error.
Result<std::vector<Mapping>> query_code_mappings(const FileDescriptor& maps_file);

}  // namespace tgfs::process
