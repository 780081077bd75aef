#include "vfs/fuse/remote_namespace.h"

#include "protocol/overlay/layout.h"
#include "vfs/namespace/partial_listing.h"

namespace tgfs::fuse {
namespace {

namespace protocol = client_protocol;

template <typename Request>
void change_directory(protocol::Channel& channel, std::string_view path, Callback<void> on_done) {
  channel.start_call(Request{path},
                     {.timeout = protocol::get_path_timeout(path), .on_unknown_outcome = [] {}},
                     [on_done = std::move(on_done)](const Result<protocol::EmptyReply>& reply) {
                       on_done(reply ? Status() : forward_error(reply));
                     });
}

}  // namespace

std::optional<Attributes> RemoteNamespace::predict_attributes(std::string_view path) {
  if (find_partial_entry_directory(path)) return kReadOnlyFileAttributes;
  const Result<Path> parsed = parse_path(path);
  if (!parsed || parsed->components.empty() || !is_distributed_path(*parsed)) return std::nullopt;
  if (parsed->components.size() == 2 && has_literal_component(*parsed, 0, kViewsDirectory) &&
      parsed->get_selector_count() == 0)
    return kDirectoryAttributes;
  return get_implied_attributes(classify_path(*parsed));
}

void RemoteNamespace::query_status(std::string_view path, bool may_predict, Callback<PathStatus> on_done) {
  if (const auto attributes = may_predict ? predict_attributes(path) : std::nullopt)
    return on_done(PathStatus{{*attributes}, /*is_predicted=*/true});
  if (path.empty() || path == "/groups" || path == "/results")
    return on_done(PathStatus{{kDirectoryAttributes}});
  channel_.start_call(
      protocol::StatRequest{path, may_predict}, {protocol::get_path_timeout(path)},
      [on_done = std::move(on_done)](const Result<protocol::StatRequest::Reply>& result) {
        on_done(result.map([](const protocol::StatRequest::Reply& reply) {
          return PathStatus{{reply.attributes, reply.size, reply.undecided, reply.version, reply.permissions},
                            reply.is_predicted};
        }));
      });
}

void RemoteNamespace::list_directory(std::string_view path, Callback<RemoteListing> on_done) {
  channel_.start_call(protocol::ListRequest{path}, {protocol::get_path_timeout(path)},
                      [budget = budget_, path_bytes = estimate_path_bytes(path),
                       on_done = std::move(on_done)](Result<RemoteListing> reply) {
                        if (!reply) return on_done(forward_error(reply));
                        // An open directory keeps its listing.
                        auto memory =
                            reserve_memory(budget, path_bytes + reply->listing.count_storage_bytes(),
                                           MemoryUse::kLongLivedControl);
                        if (!memory) return on_done(forward_error(memory));
                        reply->listing.memory = std::move(*memory);
                        on_done(std::move(reply));
                      });
}

void RemoteNamespace::change_name(std::string_view path, NameChange change, pid_t thread,
                                  Callback<void> on_done) {
  if (protocol::is_named_group_path(path) && change.action == NameAction::kMakeDirectory)
    return change_directory<protocol::MakeDirectoryRequest>(channel_, path, std::move(on_done));
  if (protocol::is_named_group_path(path) && change.action == NameAction::kRemoveDirectory)
    return change_directory<protocol::RemoveDirectoryRequest>(channel_, path, std::move(on_done));
  change.is_on_mount = true;
  protocol::change_name(
      channel_, path, change, protocol::MountCaller{.pid = thread},
      [on_done = std::move(on_done)](const protocol::NameOutcome& outcome) { on_done(outcome.status); });
}

void change_file(RemoteFile& file, const protocol::ChangeRequest& request, Callback<void> on_done) {
  file.apply_change(request, [on_done = std::move(on_done)](const Result<uint64_t>& size) {
    on_done(size ? Status() : forward_error(size));
  });
}

}  // namespace tgfs::fuse
