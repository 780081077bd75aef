// The C library's calls on directories and named groups.
#include "client/c_api.h"

namespace protocol = tgfs::client_protocol;
using tgfs::forward_error;
using tgfs::Result;
using tgfs::run_api_call;

namespace {

struct OwnedListing : tgfs_listing {
  explicit OwnedListing(protocol::ListRequest::Reply listing) : tgfs_listing{}, reply(std::move(listing)) {
    items.reserve(reply.entries.size());
    for (const auto& [name, attributes] : reply.entries) {
      items.push_back({name.c_str(), attributes.type == tgfs::FileType::kDirectory, attributes.is_writable});
    }
    entry_count = items.size();
    entries = items.data();
    missing_nodes = reply.missing_nodes.c_str();
  }

  protocol::ListRequest::Reply reply;
  std::vector<tgfs_entry> items;
};

template <typename Request>
Result<typename Request::Reply> send_path_request(tgfs_session* session, std::string_view path) {
  return session->connection->send_request(Request{path}, tgfs::get_reply_timeout(path));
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
    return send_path_request<protocol::ListRequest>(session, path).map([](auto reply) {
      return new OwnedListing(std::move(reply));
    });
  });
}

void tgfs_free_listing(tgfs_listing* listing) { delete static_cast<OwnedListing*>(listing); }

int tgfs_mkdir(tgfs_session* session, const char* path) {
  return run_api_call(-1, {session, path}, [&] {
    return tgfs::make_return_code(send_path_request<protocol::MakeDirectoryRequest>(session, path));
  });
}

int tgfs_rmdir(tgfs_session* session, const char* path) {
  return run_api_call(-1, {session, path}, [&] {
    return tgfs::make_return_code(send_path_request<protocol::RemoveDirectoryRequest>(session, path));
  });
}

char* tgfs_create_group(tgfs_session* session, const char* selection) {
  return run_api_call<char*>(nullptr, {session, selection}, [&]() -> Result<char*> {
    const auto group = session->connection->send_request(protocol::TemporaryGroupRequest{},
                                                         tgfs::get_reply_timeout("groups"));
    if (!group) return forward_error(group);
    const tgfs::Status status = write_selection(session, *group, std::string(selection) + '\n');
    if (status) return tgfs::duplicate_string(*group);
    tgfs_rmdir(session, group->c_str());
    return forward_error(status);
  });
}
