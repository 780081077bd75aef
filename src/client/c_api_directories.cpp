// The C library's calls on directories and named groups.
#include "client/c_api.h"

namespace protocol = tgfs::client_protocol;
using tgfs::forward_error;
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
  return session->connection->send_request(Request{path}, protocol::get_path_timeout(path));
}

template <typename Request>
Result<int> change_directory(tgfs_session* session, std::string_view path) {
  return tgfs::make_return_code(
      session->connection->run_call<protocol::EmptyReply>([&](protocol::Channel& channel, auto on_done) {
        const protocol::CallOptions options{.timeout = protocol::get_path_timeout(path),
                                            .on_unknown_outcome = [] {}};
        channel.start_call(Request{path}, options, std::move(on_done));
      }));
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

}  // namespace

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
  return run_api_call(-1, {session, path},
                      [&] { return change_directory<protocol::MakeDirectoryRequest>(session, path); });
}

int tgfs_rmdir(tgfs_session* session, const char* path) {
  return run_api_call(-1, {session, path}, [&] {
    Result<int> code = change_directory<protocol::RemoveDirectoryRequest>(session, path);
    release_temporary_group(session, path, /*needs_removal=*/!code && code.error().code != ENOENT);
    return code;
  });
}

char* tgfs_create_group(tgfs_session* session, const char* selection) {
  return run_api_call<char*>(nullptr, {session, selection}, [&]() -> Result<char*> {
    const auto group =
        session->connection->send_request(protocol::TemporaryGroupRequest{}, protocol::get_path_timeout(""));
    if (!group) return forward_error(group);
    session->connection->run_task([&](protocol::Channel& channel) {
      session->temporary_groups[*group] =
          channel.add_resource([path = *group] { return protocol::ClaimGroupRequest{path}; });
    });
    const tgfs::Status status = write_selection(session, *group, std::string(selection) + '\n');
    if (status) return tgfs::duplicate_string(*group);
    tgfs_rmdir(session, group->c_str());
    return forward_error(status);
  });
}
