#include "vfs/socket/client_connection.h"

#include "base/common/chunked_content.h"
#include "base/common/process_state.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/unix_socket.h"
#include "vfs/namespace/scoped_group.h"
#include "vfs/socket/encoded_listing.h"

namespace tgfs {

namespace protocol = client_protocol;

constexpr Duration kClientCheckInterval = std::chrono::seconds(1);

ClientConnection::ClientConnection(ServerContext& context, FileDescriptor socket,
                                   std::function<void()> on_closed)
    : context_(context),
      client_pid_(protocol::get_peer_credentials(socket.get()).value_or(ucred{}).pid),
      stream_(
          context.loop, std::move(socket), context.admission,
          [this](const Result<std::string_view>& body) {
            body ? dispatch_request(*body) : send_status(forward_error(body));
          },
          std::bind_front(&ClientConnection::get_max_wait, this),
          std::bind_front(&ClientConnection::cancel_waiting_writes, this), std::move(on_closed)),
      client_check_timer_(context.loop.create_timer([this] { check_client(); })) {
  client_check_timer_->set_expiry(Clock::now() + kClientCheckInterval);
}

ClientConnection::~ClientConnection() { release_resources(); }

void ClientConnection::check_client() {
  if ((!files_.empty() || !temporary_groups_.empty()) &&
      std::ranges::all_of(std::array{client_pid_, opener_pid_, stream_.get_sender_pid()}, has_process_exited))
    release_resources();
  client_check_timer_->set_expiry(Clock::now() + kClientCheckInterval);
}

void ClientConnection::release_resources() {
  for (const auto& [id, file] : files_) file->cancel_writes();
  cancel_waiting_writes();
  for (const auto& [id, file] : std::map(files_)) file->abandon_reads();  // May finish a pending close.
  // Another client may have removed a group already.
  for (const std::string& path : temporary_groups_) std::ignore = context_.file_system.remove_directory(path);
  temporary_groups_.clear();
  read_only_file_ids_.clear();
  files_.clear();
}

void ClientConnection::cancel_waiting_writes() {
  for (const auto& [id, file] : files_) {
    if (const ScopedGroup* group = file->find_group())
      group->get_service().cancel_writes(group->get_handle());
  }
}

template <typename Reply>
void ClientConnection::send_reply(Reply reply, const ChunkedContent& payload) {
  std::string frame = protocol::encode_frame(protocol::ReplyBody<Reply>(std::move(reply)), payload.size());
  stream_.send_reply(std::move(frame), payload);
}

void ClientConnection::send_listing(Listing listing) {
  const ChunkedContent reply = encode_listing(std::move(listing));
  // An empty reply encodes as the tag of a success alone.
  stream_.send_reply(protocol::encode_frame(protocol::ReplyBody<protocol::EmptyReply>(protocol::EmptyReply{}),
                                            0, reply.size()),
                     reply);
}

void ClientConnection::send_status(const Status& status) {
  if (status) return send_reply(protocol::EmptyReply{});
  stream_.send_reply(protocol::encode_frame(protocol::ReplyBody<protocol::EmptyReply>(status.error())));
}

template <typename Value, typename Handler>
Callback<Value> ClientConnection::make_callback(Handler on_value) {
  return [this, self = weak_from_this(), on_value = std::move(on_value)](Result<Value> result) {
    if (self.expired()) return;
    if (!result) return send_status(forward_error(result));
    on_value(std::move(*result));
  };
}

// A write keeps a quarter of its timeout. The timeout of a path is not known before all of it has arrived.
Duration ClientConnection::get_max_wait(std::string_view body_prefix) const {
  const auto id = catch_decode_error([body_prefix]() -> Result<protocol::FileId> {
    uint64_t request_index = 0;
    protocol::FileId file_id = 0;
    ByteReader(body_prefix).read(request_index, file_id);
    return request_index == protocol::Request(protocol::WriteFileRequest{}).index() ? file_id : 0;
  });
  if (const auto found = files_.find(id.value_or(0)); found != files_.end()) {
    if (const ScopedGroup* group = found->second->find_group())
      return group->get_service().get_timeout(group->get_handle()) * 3 / 4;
  }
  return std::chrono::seconds(1);
}

void ClientConnection::dispatch_request(std::string_view body) {
  const Result<protocol::Request> decoded = decode_value<protocol::Request>(body);
  if (!decoded) return send_status(forward_error(decoded));
  const auto dispatch = [this](const auto& request) {
    if constexpr (requires { request.file; }) {
      const auto found = files_.find(request.file);
      if (found == files_.end()) return send_status(make_error(EBADF, "file {} is not open", request.file));
      this->handle_request(request, OpenFilePointer(found->second));
    } else {
      this->handle_request(request);
    }
  };
  std::visit(dispatch, *decoded);
}

void ClientConnection::handle_request(const protocol::StatRequest& request) {
  context_.file_system.stat_path(
      request.path,
      make_callback<FileStatus>([this, path = std::string(request.path)](const FileStatus& status) {
        if (!status.undecided.empty())
          return send_status(make_shared_file_error(parse_path(path).value(), status.undecided));
        send_reply(protocol::StatRequest::Reply{status.attributes, status.size});
      }));
}

void ClientConnection::handle_request(const protocol::ListRequest& request) {
  context_.file_system.list_directory(
      request.path, make_callback<Listing>([this](Listing listing) { send_listing(std::move(listing)); }));
}

void ClientConnection::handle_request(const protocol::OpenRequest& request) {
  const bool is_read_only = (request.flags & O_ACCMODE) == O_RDONLY;
  opener_pid_ = stream_.get_sender_pid();
  const size_t file_count = files_.size() - (is_read_only ? 0 : read_only_file_ids_.size());
  const auto add_file = [this, is_read_only](OpenFilePointer file) {
    files_.emplace(++last_file_id_, std::move(file));
    if (is_read_only) read_only_file_ids_.insert(last_file_id_);
    send_reply(last_file_id_);
  };
  context_.file_system.open_file(
      request.path, request.flags, make_callback<OpenFilePointer>(add_file),
      {.lookup_duration = stream_.get_wait_duration(), .pid = client_pid_, .open_file_count = file_count});
}

void ClientConnection::handle_request(const protocol::ReadRequest& request, const OpenFilePointer& file) {
  file->read(request.offset, request.size,
             make_callback<ChunkedContent>([this, file](const ChunkedContent& content) {
               send_reply(protocol::ReadRequest::Reply{file->is_complete()}, content);
             }));
}

void ClientConnection::handle_request(const protocol::WriteFileRequest& request,
                                      const OpenFilePointer& file) {
  if (const ScopedGroup* group = file->find_group())
    group->get_service().set_write_wait(group->get_handle(), stream_.get_wait_duration());
  file->write(request.offset, request.data, [this, self = weak_from_this(), file](const Status& status) {
    if (self.expired()) return;
    send_reply(protocol::WriteFileRequest::Reply{status ? std::nullopt : std::optional(status.error()),
                                                 file->is_complete()});
  });
}

void ClientConnection::handle_request(const protocol::CloseRequest& request, const OpenFilePointer& file) {
  // The file stays in `files_` meanwhile, so that the end of the connection cancels its deferred write.
  const auto remove_file = [this, self = weak_from_this(), id = request.file](const Status& status) {
    if (self.expired()) return;
    files_.erase(id);
    read_only_file_ids_.erase(id);
    send_status(status);
  };
  request.should_finish ? file->finish(remove_file) : remove_file({});
}

void ClientConnection::handle_request(const protocol::MakeDirectoryRequest& request) {
  send_status(context_.file_system.make_directory(request.path));
}

void ClientConnection::handle_request(const protocol::RemoveDirectoryRequest& request) {
  temporary_groups_.erase(std::string(request.path));
  send_status(context_.file_system.remove_directory(request.path));
}

void ClientConnection::handle_request(const protocol::TemporaryGroupRequest& /*request*/) {
  std::string path;
  Status status;
  do {
    path = fmt::format("groups/temporary-{}", ++context_.temporary_group_count);
    status = context_.file_system.make_directory(path);
  } while (!status && status.error().code == EEXIST);
  if (!status) return send_status(status);
  temporary_groups_.insert(path);
  send_reply(path);
}

void ClientConnection::handle_request(const protocol::ShareConnectionRequest& /*request*/) {
  client_check_timer_.reset();
  send_status({});
}

void ClientConnection::handle_request(const protocol::TopologyRequest& /*request*/) {
  constexpr uint64_t kBytesPerDaemon = sizeof(DaemonStatus) + 128;  // With its encoding.
  const auto memory =
      reserve_memory(context_.file_system.get_budget(), context_.session.count_daemons() * kBytesPerDaemon);
  memory ? send_reply(context_.session.get_topology()) : send_status(forward_error(memory));
}

void ClientConnection::handle_request(const protocol::CountersRequest& /*request*/) {
  send_reply(context_.session.get_counters());
}

void ClientConnection::handle_request(const protocol::RemoveDaemonsRequest& request) {
  const Result<NameSet> names = NameSet::parse(request.names);
  if (!names) return send_status(forward_error(names));
  context_.session.remove_daemons(*names, [this, self = weak_from_this()](const Status& status) {
    if (!self.expired()) send_status(status);
  });
}

void ClientConnection::handle_request(const protocol::GuessJobsRequest& /*request*/) {
  context_.file_system.guess_jobs(
      make_callback<Listing>([this](Listing listing) { send_listing(std::move(listing)); }));
}

void ClientConnection::handle_request(const protocol::SurveyRequest& /*request*/,
                                      const OpenFilePointer& file) {
  const ScopedGroup* group = file->find_group();
  send_reply(group != nullptr ? group->get_service().get_survey(group->get_handle()) : JobSurvey());
}

void ClientConnection::handle_request(const protocol::FormatNodesRequest& request,
                                      const OpenFilePointer& file) {
  const ScopedGroup* group = file->find_group();
  const Result<NameSet> members = NameSet::parse_selector(request.members);
  if (!members) return send_status(forward_error(members));
  send_reply(group != nullptr ? group->get_service().format_nodes(group->get_handle(), *members) : "");
}

void ClientConnection::handle_request(const protocol::ShutDownRequest& request) {
  const auto reply =
      make_callback<ShutdownReport>([this](ShutdownReport report) { send_reply(std::move(report)); });
  context_.session.shut_down(request.stop_policy, [reply, on_shut_down = context_.on_shut_down](
                                                      const Result<ShutdownReport>& report) {
    reply(report);
    if (report) on_shut_down();
  });
}

}  // namespace tgfs
