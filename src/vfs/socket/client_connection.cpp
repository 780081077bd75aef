#include "vfs/socket/client_connection.h"

#include "base/common/process_state.h"
#include "runtime/client_protocol/unix_socket.h"
#include "vfs/namespace/scoped_group.h"
#include "vfs/namespace/subtree.h"
#include "vfs/socket/file_changes.h"

namespace tgfs {
namespace {

namespace protocol = client_protocol;

constexpr Duration kClientCheckInterval = std::chrono::seconds(1);
// A mount that is stopped delays other clients at most this long.
constexpr Duration kBarrierTimeout = std::chrono::milliseconds(500);
// Nor does it take more than this fraction of what remains of a call's timeout.
constexpr int kBarrierTimeoutDivisor = 4;

// The operation that `call` starts now has the rest of the call's timeout.
void deduct_wait(const ClientCall& call, const OpenFile& file) {
  if (const ScopedGroup* group = file.find_group())
    group->get_service().set_write_wait(group->get_handle(), call.get_wait_duration());
}

void set_write_tag(const OpenFile& file, const WriteTag& tag) {
  if (const ScopedGroup* group = file.find_group())
    group->get_service().set_write_tag(group->get_handle(), tag);
}

bool is_last_report_path(std::string_view path) { return path == "results/last" || path == "/results/last"; }

JobSurvey get_survey(const OpenFile& file, int flags) {
  const ScopedGroup* group =
      (flags & (kSurveyJobsFlag | kSurveyStatesFlag)) != 0 ? file.find_group() : nullptr;
  return group != nullptr ? group->get_service().get_survey(group->get_handle()) : JobSurvey();
}

std::string render_unknown_report(const OpenFile& file) {
  const ScopedGroup* group = file.find_group();
  if (group == nullptr) return {};
  return join_chunks(group->get_service().render_unknown_report(group->get_handle()).content.render_chunks());
}

}  // namespace

ClientConnection::ClientConnection(ServerContext& context, FileDescriptor socket,
                                   std::function<void()> on_closed)
    : context_(context),
      client_pid_(protocol::get_peer_credentials(socket.get()).value_or(ucred{}).pid),
      on_closed_(std::move(on_closed)),
      stream_(
          context.loop, std::move(socket), context.admission,
          [this](const ClientCall& call, const Result<std::string_view>& body) {
            body ? dispatch_request(call, *body) : send_status(call, forward_error(body));
          },
          [this] { handle_stream_end(); }),
      arena_(context.loop, context.file_system.get_budget()),
      client_check_timer_(context.loop.create_timer([this] { check_client(); })) {
  client_check_timer_->set_expiry(Clock::now() + kClientCheckInterval);
}

ClientConnection::~ClientConnection() {
  context_.mounts.erase(this);
  if (const auto latest = context_.latest_connections.find(client_key_);
      latest != context_.latest_connections.end() && latest->second == this)
    context_.latest_connections.erase(latest);
  remove_client_record();
  release_resources();
  for (auto& [id, barrier] : barriers_) context_.loop.post_task(std::move(barrier.first));
}

void ClientConnection::check_client() {
  if ((!files_.empty() || !temporary_groups_.empty()) &&
      std::ranges::all_of(list_client_pids(), has_process_exited))
    release_resources();
  client_check_timer_->set_expiry(Clock::now() + kClientCheckInterval);
}

std::vector<pid_t> ClientConnection::list_client_pids() const {
  return {client_pid_, opener_pid_, stream_.get_sender_pid()};
}

void ClientConnection::update_client_record() {
  if (files_.empty() || client_key_ == 0 || is_remote_ || !client_check_timer_) return;
  if (std::vector<pid_t> pids = list_client_pids(); pids != recorded_pids_)
    context_.clients.save_client(client_key_, recorded_pids_ = std::move(pids));
}

void ClientConnection::remove_client_record() {
  if (!std::exchange(recorded_pids_, {}).empty()) context_.clients.remove_client(client_key_);
}

void ClientConnection::handle_stream_end() {
  if (!has_gateway_ || (files_.empty() && inherited_files_.empty() && temporary_groups_.empty()))
    return std::exchange(on_closed_, nullptr)();
  abandon_calls();
  close_timer_ = context_.loop.create_timer([this] { std::exchange(on_closed_, nullptr)(); });
  close_timer_->set_expiry(Clock::now() + kInheritanceDuration);
}

void ClientConnection::abandon_calls() {
  for (const auto& [id, entry] : files_) {
    if (entry.writer &&
        (stream_.has_unfinished_request() || change_expiries_.has_change(id) || awaits_first_write(entry)))
      context_.file_system.get_results().record_lost_write((*entry.file)->get_client_id());
  }
  change_expiries_.revoke_all_changes();
  for (const auto& [id, entry] : files_) {
    if (entry.file) (*entry.file)->abandon_reads();
  }
}

void ClientConnection::retire_connection() {
  stream_.ignore_requests();
  remove_client_record();
  release_resources();
  if (close_timer_) close_timer_->set_expiry(Clock::now());
}

void ClientConnection::release_resources() {
  if (!close_timer_) abandon_calls();
  const std::map files = std::exchange(files_, {});
  inherited_files_.clear();
  read_only_file_count_ = 0;
  // Another client may have removed a group already.
  for (const std::string& path : std::exchange(temporary_groups_, {}))
    context_.file_system.remove_directory(path);
}

void ClientConnection::replace_connection(ClientConnection& previous) {
  inherited_files_.merge(previous.inherited_files_);
  for (const auto& [id, entry] : previous.files_) {
    // The old object could continue such a change beside the restored one. Its outcome is unknown to the
    // client, which therefore refuses all further changes of the file.
    if (entry.file && (entry.running_change_count == 0 || (*entry.file)->has_repeatable_writes()))
      inherited_files_[id] = *entry.file;
  }
  temporary_groups_.merge(previous.temporary_groups_);
  previous.retire_connection();
}

ClientConnection::FileEntry& ClientConnection::add_file(protocol::FileId id, std::string_view path,
                                                        int flags) {
  remove_file(id);
  const bool is_read_only = !is_opened_for_writing(flags);
  read_only_file_count_ += is_read_only ? 1 : 0;
  return files_[id] = {.path = std::string(is_mount_ && !is_read_only ? path : ""),
                       .is_read_only = is_read_only,
                       .flags = flags};
}

// A mount outlasts its callers, and so passes on the report of each write that has timed out.
void ClientConnection::set_file(FileEntry& entry, const OpenFilePointer& file, bool is_restored) {
  entry.file = file;
  if (!is_mount_ && !entry.is_read_only && file->find_group() != nullptr)
    entry.writer = context_.file_system.get_results().add_writer(file->get_client_id(), is_restored);
}

bool ClientConnection::awaits_first_write(const FileEntry& entry) const {
  return entry.unwritten_since != 0 &&
         entry.unwritten_since >
             context_.file_system.get_results().get_last_operation((*entry.file)->get_client_id());
}

bool ClientConnection::may_have_lost_write(ClientId client_id) const {
  if (stream_.is_closed()) return false;  // `abandon_calls` has recorded the loss.
  return std::ranges::any_of(files_, [&](const auto& item) {
    return awaits_first_write(item.second) && (*item.second.file)->get_client_id() == client_id;
  });
}

// The PID namespace of the front end gives a process session one ID in all containers of this host.
ClientId ClientConnection::identify_caller(const protocol::OpenRequest& request) const {
  const pid_t pid = request.caller ? request.caller->pid : client_pid_;
  const ClientId id = is_remote_ || request.is_remote || pid <= 0 ? 0 : protocol::make_client_id(pid);
  return id != 0 ? id : request.client_id;
}

void ClientConnection::remove_file(protocol::FileId id) {
  const auto removed = files_.extract(id);
  if (removed.empty()) return;
  const FileEntry& entry = removed.mapped();
  read_only_file_count_ -= entry.is_read_only ? 1 : 0;
  if (entry.file) (*entry.file)->abandon_reads();
}

template <typename Reply>
void ClientConnection::send_reply(const ClientCall& call, Reply reply, const ChunkedContent& payload) {
  const protocol::ResponseHeader header{.payload_size = payload.size(), .call = call.id};
  if (call.id == protocol::kNoCall) return;
  stream_.send_response(
      call.id,
      protocol::encode_frame(header, protocol::ReplyBody<Reply>(std::in_place_index<1>, std::move(reply))),
      payload);
}

void ClientConnection::send_status(const ClientCall& call, const Status& status) {
  if (status) return send_reply(call, protocol::EmptyReply{});
  if (call.id == protocol::kNoCall) return;
  stream_.send_response(call.id,
                        protocol::encode_frame(protocol::ResponseHeader{.call = call.id},
                                               protocol::ReplyBody<protocol::EmptyReply>(status.error())));
}

template <typename Value, typename Handler>
Callback<Value> ClientConnection::make_callback(const ClientCall& call, Handler on_value) {
  return [this, call, self = weak_from_this(), on_value = std::move(on_value)](Result<Value> result) {
    if (self.expired()) return;
    if (!result) return send_status(call, forward_error(result));
    on_value(std::move(*result));
  };
}

template <typename Value>
Callback<Value> ClientConnection::make_callback(const ClientCall& call) {
  return make_callback<Value>(call, [this, call](Value value) { send_reply(call, std::move(value)); });
}

Callback<void> ClientConnection::make_status_callback(const ClientCall& call) {
  return [this, call, self = weak_from_this()](const Status& status) {
    if (!self.expired()) send_status(call, status);
  };
}

bool ClientConnection::has_unfinished_file(std::string_view path) const {
  return !stream_.is_closed() && files_.size() > read_only_file_count_ &&
         std::ranges::any_of(files_, [&](const auto& item) {
           const FileEntry& entry = item.second;
           return !entry.path.empty() && entry.file && (*entry.file)->has_unfinished_input() &&
                  context_.file_system.may_affect(entry.path, path);
         });
}

void ClientConnection::start_barrier(Duration max_duration, std::function<void()> task) {
  const protocol::BarrierRequest request{++last_barrier_id_};
  auto timer = context_.loop.create_timer([this, request] { handle_request({}, request); });
  timer->set_expiry(Clock::now() + std::min(max_duration, kBarrierTimeout));
  barriers_[request.id] = {std::move(task), std::move(timer)};
  stream_.send_response(
      protocol::kBarrierCall,
      protocol::encode_frame(protocol::ResponseHeader{.call = protocol::kBarrierCall}, request));
}

void ClientConnection::handle_request(const ClientCall& /*call*/, const protocol::BarrierRequest& request) {
  if (const auto barrier = barriers_.extract(request.id)) barrier.mapped().first();
}

void ClientConnection::handle_request(const ClientCall& /*call*/,
                                      const protocol::ReleaseSlotRequest& request) {
  arena_.release_slot(request.index);
}

void ClientConnection::dispatch_request(const ClientCall& call, std::string_view body,
                                        const std::set<ClientConnection*>& passed_mounts) {
  const Result<protocol::Request> decoded = decode_value<protocol::Request>(body);
  if (!decoded) return send_status(call, forward_error(decoded));
  if (const Status status = context_.credentials.check_credential(credential_id_); !status)
    return send_status(call, status);
  if (call.id != protocol::kNoCall) inherited_files_.clear();
  const auto dispatch = [&, this](const auto& request) {
    if constexpr (requires { request.path; }) {
      for (ClientConnection* const mount : context_.mounts) {
        // A request without a response restores a file, and must precede the calls on it.
        if (mount == this || call.id == protocol::kNoCall || passed_mounts.contains(mount) ||
            !mount->has_unfinished_file(request.path))
          continue;
        std::set<ClientConnection*> mounts = passed_mounts;
        mounts.insert(mount);
        return mount->start_barrier((call.timeout - call.get_wait_duration()) / kBarrierTimeoutDivisor,
                                    [this, self = weak_from_this(), call, text = std::string(body), mounts] {
                                      if (!self.expired() && !stream_.is_closed())
                                        dispatch_request(call, text, mounts);
                                    });
      }
    }
    if constexpr (requires { request.file; }) {
      const auto found = files_.find(request.file);
      const Result<OpenFilePointer> file =
          found != files_.end() ? found->second.file : make_error(EBADF, "the file is not open");
      file ? this->handle_request(call, request, *file) : send_status(call, forward_error(file));
    } else {
      this->handle_request(call, request);
    }
  };
  std::visit(dispatch, *decoded);
  update_client_record();
}

// A library's path can name a temporary group, whose name another lineage reuses.
void ClientConnection::handle_request(const ClientCall& call, const protocol::HelloRequest& request) {
  if (request.client_key != 0 && client_key_ == 0) {
    ClientConnection*& latest = context_.latest_connections[client_key_ = request.client_key];
    hello_call_ = call.id;
    if (latest != nullptr && latest->hello_call_ > hello_call_) return stream_.ignore_requests();
    if (ClientConnection* const previous = std::exchange(latest, this)) replace_connection(*previous);
  }
  has_gateway_ = request.has_gateway && client_key_ != 0;
  if (has_gateway_) client_check_timer_.reset();
  is_mount_ = request.is_mount;
  if (is_mount_) context_.mounts.insert(this);
  stream_.configure_client(request.clock_id == protocol::get_clock_id(), is_mount_);
  const uint32_t lineage_id = context_.file_system.get_lineage_id();
  const bool is_same_lineage = request.lineage_id.value_or(lineage_id) == lineage_id;
  // Invariant: a client never returns to a front end of an earlier term, whose writes could overtake the
  // client's earlier ones. The connection ends when this front end steps down, and the client then continues.
  if (is_same_lineage && request.term > context_.session.get_term()) return stream_.ignore_requests();
  if (is_mount_ || is_same_lineage) {
    pending_restore_count_ = request.restore_count;
    if (pending_restore_count_ == 0 && client_key_ != 0)
      context_.file_system.close_unclaimed_groups(client_key_);
    return send_reply(call, protocol::HelloRequest::Reply{lineage_id, context_.session.get_term(), is_remote_,
                                                          protocol::get_clock_digest()});
  }
  stream_.ignore_requests();
  send_status(call, make_error(ENOTCONN, "the session was started again, without this connection's groups"));
}

void ClientConnection::extend_waiting_call(const ClientCall& call, std::string_view path) {
  if (context_.file_system.must_wait(path)) stream_.report_progress(call);
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::StatRequest& request) {
  FileSystem& file_system = context_.file_system;
  if (const auto attributes =
          request.may_predict ? file_system.predict_attributes(request.path) : std::nullopt)
    return send_reply(call, protocol::StatRequest::Reply{.attributes = *attributes, .is_predicted = true});
  const auto reply = [this, call, path = std::string(request.path)](const FileStatus& status) {
    if (!status.undecided.empty() && !is_mount_)
      return send_status(call, make_shared_file_error(parse_path(path).value(), status.undecided));
    send_reply(call, protocol::StatRequest::Reply{status.attributes, status.size, status.undecided,
                                                  status.version, status.permissions});
  };
  extend_waiting_call(call, request.path);
  file_system.stat_path(request.path, make_callback<FileStatus>(call, reply), call.get_wait_duration(),
                        request.client_id);
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::ListRequest& request) {
  const auto reply = [this, call, path = std::string(request.path)](Listing listing) {
    const bool is_predicted = is_mount_ && context_.file_system.predicts_member_directories(path, listing);
    send_reply(call, protocol::ListRequest::Reply{std::move(listing), is_predicted});
  };
  extend_waiting_call(call, request.path);
  context_.file_system.list_directory(request.path, make_callback<Listing>(call, reply),
                                      call.get_wait_duration(), request.client_id);
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::OpenRequest& request) {
  const int flags = request.flags;
  const bool is_writable = is_opened_for_writing(flags);
  opener_pid_ = stream_.get_sender_pid();
  OpenCaller caller{.open_file_count = files_.size() - (is_writable ? read_only_file_count_ : 0)};
  if (const std::optional<protocol::MountCaller>& program = request.caller)
    caller = {program->lookup_duration, program->open_file_count, program->will_apply_open_flags};
  caller.client_id = identify_caller(request);
  const auto hides_report = [&](const auto& item) {
    return item.second != this && item.second->may_have_lost_write(caller.client_id);
  };
  if (is_last_report_path(request.path) && std::ranges::any_of(context_.latest_connections, hides_report))
    return send_status(call, make_lost_report_error());
  caller.lookup_duration += call.get_wait_duration();
  add_file(request.new_file, request.path, flags);
  const auto reply = [this, call, flags, is_writable, id = request.new_file,
                      is_remote = is_remote_ || request.is_remote,
                      client_key = client_key_ != 0 ? request.client_key : 0](const OpenFilePointer& file) {
    const auto found = files_.find(id);
    if (found == files_.end())
      return send_status(call, make_error(ECANCELED, "the client has closed the file"));
    set_file(found->second, file, /*is_restored=*/false);
    const uint64_t last_operation = is_writable ? context_.file_system.allocate_operation_number() : 0;
    if (is_remote && found->second.writer) found->second.unwritten_since = last_operation;
    if (const ScopedGroup* group = file->find_group())
      group->get_service().set_client_key(group->get_handle(), client_key);
    // For such a file, this has no effect on the nodes, and saves the mount a round trip.
    if (is_mount_ && (!is_writable || file->has_repeatable_writes()))
      file->apply_open_flags({flags}, [](const Status& /*status*/) {});
    send_reply(call, protocol::OpenRequest::Reply{describe_file(*file, flags), file->get_client_id(),
                                                  file->save_checkpoint(),
                                                  is_writable ? render_unknown_report(*file) : "",
                                                  get_survey(*file, flags), last_operation});
  };
  extend_waiting_call(call, request.path);
  context_.file_system.open_file(request.path, flags, make_callback<OpenFilePointer>(call, reply), caller);
}

void ClientConnection::handle_request(const ClientCall& /*call*/, const protocol::RestoreRequest& request) {
  const auto inherited = inherited_files_.extract(request.new_file);
  if (const ScopedGroup* group = inherited ? inherited.mapped()->find_group() : nullptr)
    group->get_service().allow_restore(group->get_handle());
  FileEntry& entry = add_file(request.new_file, request.path, request.flags);
  entry.file = context_.file_system.restore_file(
      request.path, request.flags, {request.client_id, request.checkpoint, request.state, request.has_read});
  if (entry.file) set_file(entry, *entry.file, /*is_restored=*/true);
  if (pending_restore_count_ > 0 && --pending_restore_count_ == 0 && client_key_ != 0)
    context_.file_system.close_unclaimed_groups(client_key_);
}

void ClientConnection::handle_request(const ClientCall& /*call*/, const protocol::DiscardRequest& request) {
  remove_file(request.discarded_file);
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::AbandonChangeRequest& request) {
  change_expiries_.revoke_changes(request.changed_file);
  if (!request.report.empty()) {
    context_.file_system.get_results().add_unknown_report(context_.file_system.allocate_operation_number(),
                                                          request.report, request.client_id, call.start_time);
  }
  send_status(call, {});
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::RenewChangeRequest& request) {
  change_expiries_.renew_change(request.renewed_call, call.get_expiry());
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::ClockRequest& /*request*/) {
  send_status(call, {});
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::ReadRequest& request,
                                      const OpenFilePointer& file) {
  deduct_wait(call, *file);
  if (const ScopedGroup* group = file->find_group())
    group->get_service().set_read_delay(group->get_handle(), request.time_since_open);
  const auto respond = [this, call, file, request](const ChunkedContent& content) {
    const protocol::ReadRequest::Reply reply{file->is_complete(), file->get_read_failure()};
    const std::optional<size_t> slot =
        request.accepts_shared_payload && !is_remote_ ? arena_.store_content(content) : std::nullopt;
    if (!slot) return send_reply(call, reply, content);
    const protocol::ResponseHeader header{.call = call.id,
                                          .shared_size = static_cast<uint32_t>(content.size()),
                                          .slot_index = static_cast<uint32_t>(*slot)};
    stream_.send_response(
        call.id, protocol::encode_frame(header, protocol::ReplyBody<protocol::ReadRequest::Reply>(reply)), {},
        arena_.take_descriptor());
  };
  file->read(request.offset, request.size, make_callback<ChunkedContent>(call, respond));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::EventsRequest& request,
                                      const OpenFilePointer& file) {
  const ScopedGroup* const group = file->find_group();
  if (group == nullptr) return send_status(call, make_error(EINVAL, "the file is no group of `events`"));
  deduct_wait(call, *file);
  const auto respond = [this, call](const EventResult& result) {
    send_reply(call,
               protocol::EventsRequest::Reply{result.cursor, result.report.is_complete(), result.is_quiet},
               result.report.content);
  };
  group->get_service().read_events(group->get_handle(), request.cursor,
                                   make_callback<EventResult>(call, respond));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::ChangeRequest& request,
                                      const OpenFilePointer& file) {
  FileEntry& entry = files_.at(request.file);
  entry.unwritten_since = 0;
  if (request.kind == protocol::ChangeKind::kFinish && is_mount_) {
    file->abandon_reads();
    context_.file_system.finish_closed_file(entry.path, file);
    remove_file(request.file);
    return send_reply(call, protocol::ChangeRequest::Reply{});
  }
  const bool is_compound = has_several_operations(*file, request);
  if (is_compound) {
    // Invariant: a recovery never applies its write.
    if (request.tag.id != 0) return send_status(call, make_error(EINVAL, "this change takes no tag"));
    stream_.report_progress(call);
    ++entry.running_change_count;
  }
  if (const ScopedGroup* group = file->find_group()) {
    group->get_service().set_write_expiry(
        group->get_handle(), change_expiries_.add_change(call.id, request.file, call.get_expiry(),
                                                         !file->has_repeatable_writes()));
  }
  set_write_tag(*file, request.tag);
  deduct_wait(call, *file);
  apply_change(*file, request,
               [this, call, self = weak_from_this(), file, flags = entry.flags, id = request.file,
                is_compound](const Result<uint64_t>& size) {
                 if (self.expired()) return;
                 if (is_compound && files_.contains(id)) --files_.at(id).running_change_count;
                 change_expiries_.remove_change(call.id);
                 const std::shared_ptr<const StoredReport> report = file->take_report();
                 send_reply(call,
                            protocol::ChangeRequest::Reply{
                                size ? std::nullopt : std::optional(size.error()), file->is_complete(),
                                report ? std::optional(report->operation) : std::nullopt, size.value_or(0),
                                describe_file(*file, flags)},
                            report ? report->content : ChunkedContent());
               });
  set_write_tag(*file, {});
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::VersionRequest& /*request*/,
                                      const OpenFilePointer& file) {
  deduct_wait(call, *file);
  file->read_version(make_callback<FileVersion>(call));
}

void ClientConnection::handle_request(const ClientCall& call,
                                      const protocol::EarliestTimeRequest& /*request*/,
                                      const OpenFilePointer& file) {
  deduct_wait(call, *file);
  file->read_earliest_time(make_callback<GroupSummary>(call));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::MakeDirectoryRequest& request) {
  context_.file_system.make_directory(request.path, make_status_callback(call));
}

void ClientConnection::handle_request(const ClientCall& call,
                                      const protocol::RemoveDirectoryRequest& request) {
  temporary_groups_.erase(std::string(request.path));
  context_.unclaimed_groups.erase(std::string(request.path));
  context_.file_system.remove_directory(request.path, make_status_callback(call));
}

void ClientConnection::handle_request(const ClientCall& call,
                                      const protocol::TemporaryGroupRequest& /*request*/) {
  std::string path;
  Status status;
  do {
    path = fmt::format("groups/temporary-{}", ++context_.temporary_group_count);
    status = context_.file_system.make_temporary_group(
        path, is_remote_ || client_pid_ == 0 ? kRemoteClientPid : client_pid_);
  } while (!status && status.error().code == EEXIST);
  if (!status) return send_status(call, status);
  temporary_groups_.insert(path);
  send_reply(call, path);
}

void ClientConnection::handle_request(const ClientCall& /*call*/,
                                      const protocol::ClaimGroupRequest& request) {
  if (context_.unclaimed_groups.erase(std::string(request.path)) > 0) temporary_groups_.emplace(request.path);
}

void ClientConnection::handle_request(const ClientCall& /*call*/,
                                      const protocol::ShareConnectionRequest& /*request*/) {
  client_check_timer_.reset();
  remove_client_record();
}

void ClientConnection::handle_request(const ClientCall& /*call*/,
                                      const protocol::ReleaseClientRequest& request) {
  if (const auto latest = context_.latest_connections.find(request.client_key);
      latest != context_.latest_connections.end()) {
    if (latest->second->hello_call_ > request.hello_call) return;
    latest->second->retire_connection();
  }
  context_.file_system.close_unclaimed_groups(request.client_key);
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::TopologyRequest& /*request*/) {
  constexpr uint64_t kBytesPerDaemon = sizeof(DaemonStatus) + 128;  // With its encoding.
  const auto memory =
      reserve_memory(context_.file_system.get_budget(), context_.session.count_daemons() * kBytesPerDaemon);
  memory ? send_reply(call, context_.session.get_topology()) : send_status(call, forward_error(memory));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::CountersRequest& /*request*/) {
  send_reply(call, context_.session.get_counters());
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::RemoveDaemonsRequest& request) {
  const Result<NameSet> names = NameSet::parse(request.names);
  if (!names) return send_status(call, forward_error(names));
  context_.session.remove_daemons(*names, make_status_callback(call));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::AddCredentialRequest& request) {
  const bool is_new = !context_.credentials.has_credential(request.credential.id);
  const Status status = context_.credentials.add_credential(request.credential);
  is_new ? context_.file_system.get_journal()->commit_changes(make_status_callback(call))
         : send_status(call, status);
}

void ClientConnection::handle_request(const ClientCall& call,
                                      const protocol::ListCredentialsRequest& /*request*/) {
  send_reply(call, context_.credentials.list_credentials());
}

void ClientConnection::handle_request(const ClientCall& call,
                                      const protocol::RevokeCredentialRequest& request) {
  context_.credentials.revoke_credential(request.credential);
  context_.file_system.get_journal()->commit_changes(make_status_callback(call));
}

void ClientConnection::handle_request(const ClientCall& /*call*/,
                                      const protocol::UseCredentialRequest& request) {
  credential_id_ = request.id;
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::GuessJobsRequest& /*request*/) {
  context_.file_system.guess_jobs(make_callback<Listing>(call, [this, call](Listing listing) {
    send_reply(call, protocol::ListRequest::Reply{std::move(listing)});
  }));
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::FormatNodesRequest& request,
                                      const OpenFilePointer& file) {
  const ScopedGroup* group = file->find_group();
  const Result<NameSet> members = NameSet::parse_selector(request.members);
  if (!members) return send_status(call, forward_error(members));
  send_reply(call, group != nullptr ? group->get_service().format_nodes(group->get_handle(), *members) : "");
}

void ClientConnection::handle_request(const ClientCall& call, const protocol::ShutDownRequest& request) {
  const auto shut_down = [&session = context_.session, stop_policy = request.stop_policy,
                          reply = make_callback<ShutdownReport>(call), on_shut_down = context_.on_shut_down] {
    session.shut_down(stop_policy, [reply, on_shut_down](const Result<ShutdownReport>& report) {
      reply(report);
      if (report) on_shut_down();
    });
  };
  std::vector<OpenFilePointer> files;
  for (const ClientConnection* mount : context_.mounts) {
    for (const auto& [id, entry] : mount->files_) {
      if (entry.file) files.push_back(*entry.file);
    }
  }
  stream_.report_progress(call);  // A running commit has its own timeout.
  commit_finished_appends(context_.loop, files, shut_down);
}

}  // namespace tgfs
