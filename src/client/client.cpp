#include "client/client.h"

#include <cstdlib>

#include "client/c_api.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::client {
namespace {

Status check_return_code(ssize_t code) {
  if (code < 0) return get_last_error();
  return {};
}

// Takes ownership of `text`.
Result<std::string> take_string(char* text) {
  const std::unique_ptr<char, decltype(&std::free)> owner(text, std::free);
  if (!owner) return get_last_error();
  return text;
}

template <typename Request>
Result<typename Request::Reply> query_file(tgfs_file& file, const Request& request) {
  return file.connection->run_call<typename Request::Reply>(
      [&](client_protocol::Channel& /*channel*/, auto on_done) {
        file.remote->start_query(request, on_done);
      });
}

}  // namespace

Result<size_t> File::read(std::span<char> buffer, uint64_t offset) {
  const ssize_t size = tgfs_read(file_.get(), buffer.data(), buffer.size(), offset);
  if (size >= 0) return size;
  const tl::unexpected<Error> error = get_last_error();
  return error.value() == file_->remote->get_read_failure() ? Result<size_t>(0) : error;
}

Result<std::string_view> File::read_all() {
  size_t size = 0;
  const char* data = tgfs_read_all(file_.get(), &size);
  if (data == nullptr) return get_last_error();
  return std::string_view(data, size);
}

Result<Bytes> File::read_shared() {
  return read_all().map([this](std::string_view /*text*/) { return file_->content.get_bytes(); });
}

Result<JobSurvey> File::get_survey() { return file_->remote->get_survey(); }

Result<std::string> File::find_nodes(std::string_view members) {
  return query_file(*file_, client_protocol::FormatNodesRequest{.members = members});
}

Status File::write(std::string_view data, uint64_t offset) {
  return check_return_code(tgfs_write(file_.get(), data.data(), data.size(), offset));
}

Result<Content> File::write_and_read_report(std::string_view data, uint64_t offset) {
  const Status status = write(data, offset);
  if (!status && !has_report(status.error())) return forward_error(status);
  return read_all().map([this](std::string_view report) {
    return Content{std::string(report), is_complete()};
  });
}

bool File::has_report(const Error& write_error) const {
  return (write_error.code == EIO || write_error.code == ETIMEDOUT) && !is_complete() &&
         file_->remote->has_pending_report();
}

Status File::close() { return check_return_code(tgfs_close(file_.release())); }

Result<Session> Session::connect(const std::string& session_directory) {
  tgfs_session* session = tgfs_connect(session_directory.c_str());
  if (session == nullptr) return get_last_error();
  return Session(session);
}

Result<File> Session::open_file(const std::string& path, int flags) {
  tgfs_file* file = tgfs_open(session_.get(), path.c_str(), flags);
  if (file == nullptr) return get_last_error();
  return File(file);
}

Result<Content> Session::read_file(const std::string& path) {
  Result<File> file = open_file(path, O_RDONLY | TGFS_O_READ_AT_OPEN);
  if (!file) return forward_error(file);
  return file->read_all().map([&](std::string_view data) {
    return Content{std::string(data), file->is_complete()};
  });
}

Result<tgfs_status> Session::stat_path(const std::string& path) {
  tgfs_status status{};
  if (tgfs_stat(session_.get(), path.c_str(), &status) != 0) return get_last_error();
  return status;
}

Result<DirectoryListing> Session::list_directory(const std::string& path) {
  const std::unique_ptr<tgfs_listing, decltype(&tgfs_free_listing)> listing(
      tgfs_list(session_.get(), path.c_str()), tgfs_free_listing);
  if (!listing) return get_last_error();
  DirectoryListing result{.missing_nodes = listing->missing_nodes};
  result.entries.reserve(listing->entry_count);
  for (const tgfs_entry& entry : std::span(listing->entries, listing->entry_count)) {
    result.entries.push_back(
        {entry.name, {entry.is_directory ? FileType::kDirectory : FileType::kFile, entry.is_writable}});
  }
  return result;
}

std::vector<std::string> Session::guess_jobs() {
  std::vector<std::string> names;
  const auto reply = session_->connection->send_request(client_protocol::GuessJobsRequest{},
                                                        client_protocol::get_path_timeout(""));
  for (size_t index = 0; reply && index < reply->listing.size(); ++index)
    names.push_back(reply->listing.get_entry(index).name);
  return names;
}

Result<client_protocol::StatRequest::Reply> Session::query_status(const std::string& path) {
  return session_->connection->send_request(
      client_protocol::StatRequest{.path = path, .client_id = client_protocol::make_client_id(0)},
      client_protocol::get_path_timeout(path));
}

client_protocol::NameOutcome Session::change_name(const std::string& path, const NameChange& change) {
  return tgfs::change_name(*session_, path, change);
}

Result<std::string> Session::create_group(const std::string& selection) {
  return take_string(tgfs_create_group(session_.get(), selection.c_str()));
}

bool Session::is_remote() const {
  bool result = false;
  session_->connection->run_task([&](client_protocol::Channel& channel) { result = channel.is_remote(); });
  return result;
}

void Session::share_with_children() {
  session_->connection->run_task([](client_protocol::Channel& channel) {
    channel.add_resource([] { return client_protocol::ShareConnectionRequest{}; });
    channel.post_request(client_protocol::ShareConnectionRequest{});
  });
}

Result<std::vector<std::string>> expand_set(const std::string& set) {
  const std::unique_ptr<tgfs_names, decltype(&tgfs_free_names)> names(tgfs_expand_set(set.c_str()),
                                                                      tgfs_free_names);
  if (!names) return get_last_error();
  return std::vector<std::string>(names->names, names->names + names->name_count);
}

Result<std::string> fold_set(std::span<const std::string> names) {
  std::vector<const char*> pointers;
  for (const std::string& name : names) pointers.push_back(name.c_str());
  return take_string(tgfs_fold_set(pointers.data(), pointers.size()));
}

}  // namespace tgfs::client
