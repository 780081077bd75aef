#include "provider/symbols/debug_file.h"

#include <elfutils/libdwelf.h>
#include <fmt/format.h>
#include <zlib.h>

namespace tgfs::unwind {
namespace {

// Returns the build ID in hexadecimal, or an empty string.
std::string get_build_id(const ElfFile& file) {
  const void* bytes = nullptr;
  const ssize_t size = dwelf_elf_gnu_build_id(file.get_handle(), &bytes);
  if (size <= 0) return {};
  return fmt::format("{:02x}", fmt::join(std::span(static_cast<const uint8_t*>(bytes), size), ""));
}

uint64_t compute_checksum(const ElfFile& file) {
  size_t size = 0;
  const void* bytes = elf_rawfile(file.get_handle(), &size);
  return crc32_z(0, static_cast<const Bytef*>(bytes), size);
}

}  // namespace

std::unique_ptr<ElfFile> find_debug_file(const ElfFile& file, const std::filesystem::path& path) {
  const std::filesystem::path debug_root = "/usr/lib/debug";
  const std::string build_id = get_build_id(file);
  std::vector<std::filesystem::path> candidate_paths;
  if (!build_id.empty()) {
    candidate_paths.push_back(debug_root / ".build-id" / build_id.substr(0, 2) /
                              (build_id.substr(2) + ".debug"));
  }
  GElf_Word checksum = 0;
  if (const char* link_name = dwelf_elf_gnu_debuglink(file.get_handle(), &checksum)) {
    const std::filesystem::path directory = path.parent_path();
    for (const auto& parent : {directory, directory / ".debug", debug_root / directory.relative_path()}) {
      candidate_paths.push_back(parent / link_name);
    }
  }
  for (const auto& candidate_path : candidate_paths) {
    auto candidate = ElfFile::open_path(candidate_path);
    if (!candidate || candidate_path == path) continue;
    if (build_id.empty() ? compute_checksum(*candidate) == checksum : get_build_id(*candidate) == build_id) {
      return candidate;
    }
  }
  return nullptr;
}

}  // namespace tgfs::unwind
