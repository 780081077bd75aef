#include "provider/process/capture/loaded_files.h"

#include <set>

#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "provider/process/capture/address_space.h"

namespace tgfs::process {
namespace {

std::string format_version(const unwind::ElfImage& image) {
  if (!image.build_id.empty()) return image.build_id;
  return fmt::format("headers:{:016x}", compute_digest(image.serialize_headers()).low);
}

}  // namespace

Result<std::string> read_loaded_files(const Process& process, ModuleCache& modules, QueryContext& queries) {
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  const std::vector<Mapping> mappings = address_space->get_complete_layout().mappings;
  std::set<std::string> lines;
  for (const Mapping& mapping : mappings) {
    const auto region = mapping.path == "[vdso]" ? std::nullopt : address_space->find_region(mapping.start);
    if (!region || region->label == kGeneratedCodeFrame) continue;
    const unwind::LoadedFilePointer& file = region->file;
    if (!file) queries.add_failure({EIO, "the headers of a mapped file are unreadable"});
    lines.insert(fmt::format("{} {}\n", escape_control_characters(file ? file->path : get_file_path(mapping)),
                             file ? format_version(file->code->get_image()) : "unreadable"));
  }
  if (mappings.empty() || address_space->get_memory().is_released()) return make_exited_error();
  return fmt::to_string(fmt::join(lines, ""));
}

}  // namespace tgfs::process
