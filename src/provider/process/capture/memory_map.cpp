#include "provider/process/capture/memory_map.h"

#include <absl/strings/str_replace.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <climits>

namespace tgfs::process {
namespace {

// `struct procmap_query` of <linux/fs.h>, which older kernel headers lack.
struct MappingQuery {
  uint64_t size, query_flags, query_address;
  uint64_t start, end, flags, page_size, file_offset, inode;
  uint32_t device_major, device_minor, name_size, build_id_size;
  uint64_t name_address, build_id_address;
};
constexpr uint64_t kMappingQueryRequest = _IOWR('f', 17, MappingQuery);
constexpr uint64_t kWritableFlag = 2;
constexpr uint64_t kExecutableFlag = 4;
constexpr uint64_t kSharedFlag = 8;
constexpr uint64_t kCoveringOrNextFlag = 0x10;

// Parses `START-END PERMISSIONS OFFSET MAJOR:MINOR INODE   PATH`.
Mapping parse_mapping(std::string_view line) {
  const auto take_field = [&](char terminator) {
    const std::string_view field = line.substr(0, line.find(terminator));
    line.remove_prefix(std::min(line.size(), line.find_first_not_of(terminator, field.size())));
    return field;
  };
  Mapping mapping;
  mapping.start = parse_leading_number(take_field('-'), 16);
  mapping.end = parse_leading_number(take_field(' '), 16);
  const std::string_view permissions = take_field(' ');
  mapping.is_executable = permissions.find('x') != std::string_view::npos;
  mapping.is_writable = permissions.find('w') != std::string_view::npos;
  mapping.is_shared = permissions.ends_with('s');
  mapping.file_offset = parse_leading_number(take_field(' '), 16);
  const uint64_t device_major = parse_leading_number(take_field(':'), 16);
  mapping.device = makedev(device_major, parse_leading_number(take_field(' '), 16));
  mapping.inode = parse_leading_number(take_field(' '));
  mapping.path = absl::StrReplaceAll(std::string(line), {{"\\012", "\n"}});
  return mapping;
}

Result<Mapping> run_query(const FileDescriptor& maps_file, uint64_t address, uint64_t flags) {
  std::array<char, PATH_MAX> name;
  name[0] = 0;
  MappingQuery query{.size = sizeof(MappingQuery),
                     .query_flags = flags,
                     .query_address = address,
                     .name_size = name.size(),
                     .name_address = reinterpret_cast<uintptr_t>(name.data())};
  if (ioctl(maps_file.get(), kMappingQueryRequest, &query) != 0) return make_system_error("PROCMAP_QUERY");
  return Mapping{.start = query.start,
                 .end = query.end,
                 .file_offset = query.file_offset,
                 .device = makedev(query.device_major, query.device_minor),
                 .inode = query.inode,
                 .is_executable = (query.flags & kExecutableFlag) != 0,
                 .path = name.data(),
                 .is_writable = (query.flags & kWritableFlag) != 0,
                 .is_shared = (query.flags & kSharedFlag) != 0};
}

}  // namespace

std::vector<Mapping> parse_mappings(std::string_view text) {
  std::vector<Mapping> mappings;
  for (const std::string_view line : split_fields(text, '\n')) mappings.push_back(parse_mapping(line));
  return mappings;
}

const Mapping* find_mapping(const std::vector<Mapping>& mappings, uint64_t address) {
  const auto found = std::ranges::upper_bound(mappings, address, {}, &Mapping::end);
  return found != mappings.end() && found->start <= address ? &*found : nullptr;
}

Result<Mapping> query_mapping(const FileDescriptor& maps_file, uint64_t address) {
  return run_query(maps_file, address, 0);
}

Result<std::vector<Mapping>> query_code_mappings(const FileDescriptor& maps_file) {
  for (std::vector<Mapping> mappings;;) {
    auto mapping = run_query(maps_file, mappings.empty() ? 0 : mappings.back().end,
                             kExecutableFlag | kCoveringOrNextFlag);
    if (!mapping && mapping.error().code == ENOENT) return mappings;
    if (!mapping) return forward_error(mapping);
    mappings.push_back(std::move(*mapping));
  }
}

}  // namespace tgfs::process
