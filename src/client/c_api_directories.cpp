// The C library's calls on directories, names and named groups.
#include <sys/stat.h>

#include "client/c_api.h"
#include "runtime/client_protocol/unix_socket.h"

namespace protocol = tgfs::client_protocol;
using tgfs::forward_error;
using tgfs::NameAction;
using tgfs::NameChange;
using tgfs::Result;
using tgfs::run_api_call;

namespace {

struct OwnedListing : tgfs_listing {
  explicit OwnedListing(const tgfs::Listing& listing)
      : tgfs_listing{}, missing_node_names(listing.undecided.missing_nodes.names) {
    names.reserve(listing.size());
    items.reserve(listing.size());
    for (size_t index = 0; index < listing.size(); ++index) {
      auto [name, attributes] = listing.get_entry(index);
      items.push_back({names.emplace_back(std::move(name)).c_str(),
                       attributes.type == tgfs::FileType::kDirectory, attributes.is_writable});
    }
    entry_count = items.size();
    entries = items.data();
    missing_nodes = missing_node_names.c_str();
  }

  std::string missing_node_names;
  std::vector<std::string> names;
  std::vector<tgfs_entry> items;
};

template <typename Request>
Result<typename Request::Reply> send_path_request(tgfs_session* session, std::string_view path) {
  Request request{path};
  request.client_id = protocol::make_client_id(0);
  return session->connection->send_request(request, protocol::get_path_timeout(path));
}

template <typename Request>
tgfs::Status change_directory(tgfs_session* session, std::string_view path) {
  return session->connection
      ->run_call<protocol::EmptyReply>([&](protocol::Channel& channel, auto on_done) {
        const protocol::CallOptions options{.timeout = protocol::get_path_timeout(path),
                                            .on_unknown_outcome = [] {}};
        channel.start_call(Request{path}, options, std::move(on_done));
      })
      .map([](protocol::EmptyReply /*reply*/) {});
}

// The removal of a temporary group takes effect even after its call has timed out.
void release_temporary_group(tgfs_session* session, const std::string& path, bool needs_removal) {
  session->connection->run_task([&](protocol::Channel& channel) {
    const auto group = session->temporary_groups.extract(path);
    if (group.empty()) return;
    channel.remove_resource(group.mapped());
    if (needs_removal)
      channel.start_call(protocol::RemoveDirectoryRequest{path}, {protocol::kNoTimeout},
                         [](const auto& /*reply*/) {});
  });
}

tgfs::Status write_selection(tgfs_session* session, const std::string& group, const std::string& line) {
  const std::unique_ptr<tgfs_file, decltype(&tgfs_close)> file(
      tgfs_open(session, (group + "/select").c_str(), O_WRONLY), tgfs_close);
  if (!file || tgfs_write(file.get(), line.data(), line.size(), 0) < 0) return tgfs::get_last_error();
  return {};
}

thread_local std::string last_report;

int run_name_change(tgfs_session* session, const char* path,
                    const std::function<Result<NameChange>()>& make_change) {
  last_report.clear();
  return run_api_call(-1, {session, path}, [&] {
    return tgfs::make_return_code(make_change().and_then([&](const NameChange& change) {
      protocol::NameOutcome outcome = tgfs::change_name(*session, path, change);
      last_report = std::move(outcome.report);
      return outcome.status;
    }));
  });
}

int run_name_change(tgfs_session* session, const char* path, const NameChange& change) {
  return run_name_change(session, path, [&]() -> Result<NameChange> {
    if (change.permissions <= ALLPERMS) return change;
    return tgfs::make_error(EINVAL, "mode must be at most 07777, got {:#o}", change.permissions);
  });
}

}  // namespace

protocol::NameOutcome tgfs::change_name(tgfs_session& session, const std::string& path,
                                        const NameChange& change) {
  if (protocol::is_named_group_path(path) && change.action == NameAction::kMakeDirectory) {
    const Status status = change_directory<protocol::MakeDirectoryRequest>(&session, path);
    return {!status && status.error().code == EEXIST && change.may_be_needless ? Status() : status};
  }
  if (protocol::is_named_group_path(path) && change.action == NameAction::kRemoveDirectory) {
    const Status status = change_directory<protocol::RemoveDirectoryRequest>(&session, path);
    release_temporary_group(&session, path, /*needs_removal=*/!status && status.error().code != ENOENT);
    return {status};
  }
  return session.connection
      ->run_call<protocol::NameOutcome>([&](protocol::Channel& channel, auto on_done) {
        protocol::change_name(channel, path, change, std::nullopt, std::move(on_done));
      })
      .value();
}

int tgfs_stat(tgfs_session* session, const char* path, tgfs_status* status) {
  return run_api_call(-1, {session, path, status}, [&]() -> Result<int> {
    const auto reply = send_path_request<protocol::StatRequest>(session, path);
    if (!reply) return forward_error(reply);
    *status = {reply->attributes.type == tgfs::FileType::kDirectory, reply->attributes.is_writable,
               reply->size ? static_cast<int64_t>(*reply->size) : -1};
    return 0;
  });
}

tgfs_listing* tgfs_list(tgfs_session* session, const char* path) {
  return run_api_call<tgfs_listing*>(nullptr, {session, path}, [&] {
    return send_path_request<protocol::ListRequest>(session, path).map([](const auto& reply) {
      return new OwnedListing(reply.listing);
    });
  });
}

void tgfs_free_listing(tgfs_listing* listing) { delete static_cast<OwnedListing*>(listing); }

int tgfs_mkdir(tgfs_session* session, const char* path) {
  return run_name_change(session, path, NameChange{.action = NameAction::kMakeDirectory});
}

int tgfs_make_directories(tgfs_session* session, const char* path, mode_t mode) {
  return run_name_change(session, path,
                         NameChange{.action = NameAction::kMakeDirectory,
                                    .permissions = mode,
                                    .makes_parents = true,
                                    .may_be_needless = true});
}

int tgfs_rmdir(tgfs_session* session, const char* path) {
  return run_name_change(session, path, NameChange{.action = NameAction::kRemoveDirectory});
}

int tgfs_unlink(tgfs_session* session, const char* path) {
  return run_name_change(session, path, NameChange{.action = NameAction::kUnlink});
}

int tgfs_remove_tree(tgfs_session* session, const char* path) {
  return run_name_change(session, path, NameChange{.action = NameAction::kRemoveTree});
}

int tgfs_chmod(tgfs_session* session, const char* path, mode_t mode) {
  return run_name_change(session, path,
                         NameChange{.action = NameAction::kSetPermissions, .permissions = mode});
}

int tgfs_symlink(tgfs_session* session, const char* target, const char* path) {
  return run_name_change(session, target != nullptr ? path : nullptr,
                         [&] { return NameChange{.action = NameAction::kMakeLink, .link_target = target}; });
}

int tgfs_rename(tgfs_session* session, const char* path, const char* new_path) {
  return run_name_change(session, new_path != nullptr ? path : nullptr,
                         [&] { return protocol::make_rename(path, new_path); });
}

const char* tgfs_get_report() { return last_report.c_str(); }

char* tgfs_create_group(tgfs_session* session, const char* selection) {
  return run_api_call<char*>(nullptr, {session, selection}, [&]() -> Result<char*> {
    const auto group = session->connection->send_request(protocol::TemporaryGroupRequest{},
                                                         protocol::get_path_timeout(selection));
    if (!group) return forward_error(group);
    session->connection->run_task([&](protocol::Channel& channel) {
      session->temporary_groups[*group] =
          channel.add_resource([path = *group] { return protocol::ClaimGroupRequest{path}; });
    });
    const tgfs::Status status = write_selection(session, *group, std::string(selection) + '\n');
    if (status) return tgfs::duplicate_string(*group);
    if (status.error().code != ETIMEDOUT) tgfs_rmdir(session, group->c_str());
    release_temporary_group(session, *group, /*needs_removal=*/true);
    return forward_error(status);
  });
}
