#include "runtime/client_protocol/remote_name.h"

#include <fcntl.h>

#include <algorithm>

#include "base/selectors/path.h"
#include "runtime/client_protocol/remote_file.h"

namespace tgfs::client_protocol {

bool is_named_group_path(std::string_view path) {
  const Result<Path> parsed = parse_path(path);
  return parsed && parsed->components.size() == 2 && parsed->components.front().text == "groups";
}

Result<NameChange> make_rename(std::string_view source, std::string_view destination) {
  const Result<Path> source_path = parse_path(source);
  const Result<Path> destination_path = source_path ? parse_path(destination) : source_path;
  if (!destination_path) return forward_error(destination_path);
  const std::vector<PathComponent>& from = source_path->components;
  const std::vector<PathComponent>& to = destination_path->components;
  if (from.empty() || to.empty()) return make_error(EINVAL, "a path of a rename is empty");
  const auto [from_rest, to_rest] = std::mismatch(
      from.begin(), from.end() - 1, to.begin(), to.end() - 1, [](const auto& left, const auto& right) {
        return left.is_selector == right.is_selector && left.text == right.text;
      });
  if (std::any_of(from_rest, from.end(), std::mem_fn(&PathComponent::is_selector)) ||
      std::any_of(to_rest, to.end(), std::mem_fn(&PathComponent::is_selector))) {
    return make_error(EXDEV,
                      "each member renames its own file, so the paths may differ only after their last "
                      "selector, got '{:.200}' and '{:.200}'",
                      source, destination);
  }
  NameChange change{.action = NameAction::kRename,
                    .ascent_count = static_cast<uint32_t>(from.end() - 1 - from_rest)};
  std::transform(to_rest, to.end(), std::back_inserter(change.destination),
                 std::mem_fn(&PathComponent::text));
  return change;
}

void change_name(Channel& channel, std::string_view path, const NameChange& change,
                 const std::optional<MountCaller>& caller, std::function<void(NameOutcome)> on_done) {
  RemoteFile::open(
      channel, path, O_RDWR | kNameFlag, caller,
      [data = encode_value(change), on_done = std::move(on_done)](const Result<RemoteFile::Pointer>& file) {
        if (!file) return on_done({forward_error(file)});
        (*file)->apply_change({.data = data}, [file = *file, on_done](const Result<uint64_t>& size) {
          file->discard();
          on_done({size ? Status() : forward_error(size), file->get_report()});
        });
      });
}

}  // namespace tgfs::client_protocol
