#include "vfs/namespace/partial_listing.h"

#include "vfs/namespace/generated_file.h"

namespace tgfs {

std::optional<std::string_view> find_partial_entry_directory(std::string_view path) {
  const size_t name_index = path.rfind('/') + 1;
  if (path.substr(name_index) != kPartialEntryName) return std::nullopt;
  return path.substr(0, name_index);
}

Result<OpenFilePointer> open_partial_entry(const Listing& listing) {
  const Undecided& undecided = listing.undecided;
  if (undecided.empty())
    return make_error(ENOENT, "the listing is complete, so it has no {}", kPartialEntryName);
  std::string text = fmt::format("missing_nodes: {}\n", undecided.missing_nodes.names);
  for (const ErrorRecord& cause : undecided.causes) text += format_error_record(cause) + '\n';
  return create_generated_file([content = make_bytes(std::move(text))] { return Chunks{content}; });
}

}  // namespace tgfs
