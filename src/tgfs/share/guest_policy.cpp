#include "tgfs/share/guest_policy.h"

#include "runtime/client_protocol/unix_socket.h"

#include <fcntl.h>

#include <algorithm>
#include <deque>
#include <map>

namespace tgfs::share {
namespace {

namespace protocol = client_protocol;

constexpr uint64_t kMaxRequestBytes = uint64_t{512} << 10;
constexpr std::string_view kGroupPrefix = "groups/";
constexpr int kSystemOpenFlags = (1 << 23) - 1;  // Those of open(2). The higher bits are tgfs's own.
constexpr int kAllowedOpenFlags = kSystemOpenFlags | kReadAtOpenFlag | kSurveyStatesFlag | kSurveyJobsFlag;

template <typename Type, typename... Candidates>
constexpr bool kIsAnyOf = (std::is_same_v<Type, Candidates> || ...);

// A guest has only the `ticket` of a file's checkpoint: a forged one could restore another client's group.
struct GuestFile {
  std::string path;
  int flags = 0;
  bool is_writable = false;
  bool is_selection = false;
  std::string ticket;  // Empty until the open has succeeded.
  protocol::OpenRequest::Reply opened;
};

// What the response to a call needs.
struct PendingCall {
  std::optional<protocol::FileId> file;
  // Returns the body for the guest. Without it, the body stays as it is.
  std::function<Result<std::string>(std::string_view body)> filter;
};

// Returns a filter that passes a reply to `change`, and leaves an error as it is.
template <typename Reply, typename Function>
auto make_reply_filter(Function change) {
  return [change = std::move(change)](std::string_view bytes) {
    return decode_value<protocol::ReplyBody<Reply>>(bytes).map([&](protocol::ReplyBody<Reply> body) {
      if (Reply* reply = std::get_if<1>(&body)) change(*reply);
      return encode_value(body);
    });
  };
}

struct SharedState {
  uint64_t credential_id = 0;
  Grant grant;
  size_t file_count = 0;
  size_t call_count = 0;
  uint64_t ticket_count = 0;
  // The temporary groups, each of which ends with the stream that has created it, and counts as a file.
  std::map<std::string, const void*, std::less<>> group_owners;
  std::deque<GuestFile> restorable_files;    // Of the latest streams that have ended.
  std::deque<std::string> claimable_groups;  // The same. No other group ever gets their names.
};

class GuestPolicy final : public remote::RequestPolicy {
 public:
  GuestPolicy(std::shared_ptr<SharedState> state, remote::ClientEvictor evict_client)
      : state_(std::move(state)), evict_client_(std::move(evict_client)) {}
  GuestPolicy(const GuestPolicy&) = delete;
  GuestPolicy& operator=(const GuestPolicy&) = delete;

  ~GuestPolicy() override {
    state_->call_count -= calls_.size();
    state_->file_count -= files_.size() + group_count_;
    for (const auto& [path, owner] : state_->group_owners) {
      if (owner == this) state_->claimable_groups.push_back(path);
    }
    while (state_->claimable_groups.size() > 2 * kMaxGuestFileCount) state_->claimable_groups.pop_front();
    std::erase_if(state_->group_owners, [this](const auto& group) { return group.second == this; });
    std::deque<GuestFile>& restorable = state_->restorable_files;
    for (auto& [id, file] : files_) {
      // Without a checkpoint, the path is opened again, and may then name another client's group.
      const bool has_reusable_path = file.opened.checkpoint.empty() && file.path.starts_with(kGroupPrefix);
      if (!file.ticket.empty() && !has_reusable_path) restorable.push_back(std::move(file));
    }
    while (restorable.size() > 2 * kMaxGuestFileCount) restorable.pop_front();
  }

  uint64_t get_credential_id() const override { return state_->credential_id; }
  uint64_t get_max_request_bytes() const override { return kMaxRequestBytes; }

  Result<protocol::Request> admit_request(protocol::CallId id, const protocol::Request& request) override {
    return std::visit([this, id](const auto& message) { return this->admit_message(id, message); }, request);
  }

  Result<std::string> filter_response(protocol::CallId id, std::string body) override {
    const auto call = calls_.extract(id);
    if (call.empty()) return body;  // The refusal of the connection, or a barrier.
    --state_->call_count;
    if (auto reply = decode_value<protocol::ReplyBody<protocol::EmptyReply>>(body);
        reply && reply->index() == 0) {
      std::string& message = std::get<Error>(*reply).message;
      message = state_->grant.unpin_job(message);
      body = encode_value(*reply);
    }
    return call.mapped().filter ? call.mapped().filter(body) : body;
  }

 private:
  template <typename Message>
  Result<protocol::Request> admit_message(protocol::CallId id, Message message) {
    // A call without a response would escape the limit.
    constexpr bool kHasReply = requires { typename Message::Reply; };
    if (kHasReply == (id == protocol::kNoCall) || id == protocol::kBarrierCall || calls_.contains(id))
      return make_error(EINVAL, "the call ID {} is not valid for this request", id);
    const bool is_first_request = !std::exchange(has_request_, true);
    if (kHasReply && !is_first_request && !make_room(state_->call_count, kMaxGuestCallCount))
      return make_error(EBUSY, "a credential has at most {} pending calls", kMaxGuestCallCount);
    PendingCall call;
    if constexpr (requires { message.file; }) {
      if (!files_.contains(message.file)) return make_error(ESTALE, "the file is not open; open it again");
      call.file = message.file;
    }
    if (const Status status = check_request(message, call); !status) return forward_error(status);
    if (kHasReply) {
      calls_[id] = std::move(call);
      ++state_->call_count;
    }
    return message;
  }

  // Each overload may change the request.
  template <typename Message>
  Status check_request(Message& /*request*/, PendingCall& /*call*/) {
    // They only read from an open file, or concern the connection itself.
    if (kIsAnyOf<Message, protocol::HelloRequest, protocol::ReadRequest, protocol::EventsRequest,
                 protocol::VersionRequest, protocol::EarliestTimeRequest, protocol::FormatNodesRequest,
                 protocol::BarrierRequest, protocol::RenewChangeRequest, protocol::ClockRequest>)
      return {};
    return make_error(EACCES,
                      "the credential for the job '{}' allows no query or change of the session itself",
                      state_->grant.get_job());
  }

  Status check_request(protocol::StatRequest& request, PendingCall& /*call*/) {
    request.client_id = protocol::make_client_id(0);
    return check_lookup(request.path);
  }

  Status check_request(protocol::ListRequest& request, PendingCall& call) {
    request.client_id = protocol::make_client_id(0);
    call.filter = make_reply_filter<protocol::ListRequest::Reply>(
        [this, path = get_job_path(request.path)](auto& reply) {
          reply.listing = state_->grant.filter_listing(path, std::move(reply.listing));
        });
    return check_lookup(request.path);
  }

  Status check_lookup(std::string_view& path) {
    return state_->grant.check_lookup(get_job_path(path)).map([&] { pin_job(path); });
  }

  void pin_job(std::string_view& text) { text = pinned_text_ = state_->grant.pin_job(text); }

  Status check_request(protocol::GuessJobsRequest& /*request*/, PendingCall& call) {
    call.filter = make_reply_filter<protocol::ListRequest::Reply>([this](auto& reply) {
      reply.listing = {};
      reply.listing.add_entry(state_->grant.get_job(), {FileType::kDirectory});
    });
    return {};
  }

  Status check_request(protocol::OpenRequest& request, PendingCall& call) {
    if ((request.flags & ~kAllowedOpenFlags) != 0)
      return make_error(EACCES, "a credential does not allow the open flags {:#x}",
                        request.flags & ~kAllowedOpenFlags);
    const bool is_write = (request.flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != O_RDONLY;
    const std::string_view group = find_own_group(request.path);
    const std::string_view entry = request.path.substr(group.size());
    const bool is_selection = !group.empty() && entry == "/select";
    Result<std::string> path =
        is_selection || (!group.empty() && entry == "/members" && !is_write)
            ? std::string(request.path)
            : state_->grant.check_open(get_job_path(request.path), is_write)
                  .map([&](std::string limited_path) {
                    return group.empty() ? limited_path
                                         : limited_path.replace(0, get_job_directory().size(), group);
                  });
    if (!path) return forward_error(path);
    const protocol::FileId id = request.new_file;
    if (Status status = add_file(id, {state_->grant.pin_job(*path), request.flags, is_write, is_selection});
        !status)
      return status;
    request.path = files_.at(id).path;
    request.client_id = protocol::make_client_id(0);  // The credential has one turn in the queues.
    // Only a client with few files may use the memory that is kept for `ctl`.
    request.caller = request.caller.value_or(protocol::MountCaller{});
    request.caller->open_file_count = kMaxGuestFileCount;
    request.caller->lookup_duration =
        std::clamp<Duration>(request.caller->lookup_duration, {}, std::chrono::hours(1));
    call = {id, [this, id](std::string_view body) { return finish_open(id, body); }};
    return {};
  }

  Status check_request(protocol::RestoreRequest& request, PendingCall& /*call*/) {
    std::deque<GuestFile>& restorable = state_->restorable_files;
    const auto found = std::ranges::find(restorable, request.checkpoint, &GuestFile::ticket);
    if (found == restorable.end()) return make_error(ESTALE, "the file was not opened with this credential");
    GuestFile restored = std::move(*found);
    restorable.erase(found);
    if (Status status = add_file(request.new_file, std::move(restored)); !status) return status;
    const GuestFile& file = files_.at(request.new_file);
    request = {.new_file = request.new_file,
               .path = file.path,
               .flags = file.flags,
               .client_id = file.opened.client_id,
               .checkpoint = file.opened.checkpoint,
               .state = file.opened.traits.state,
               .has_read = request.has_read};
    return {};
  }

  Status check_request(protocol::ChangeRequest& request, PendingCall& call) {
    if (!files_.at(request.file).is_writable) return make_error(EBADF, "the file is not open for writing");
    uint64_t max_size = UINT64_MAX;
    if (files_.at(request.file).is_selection && request.kind == protocol::ChangeKind::kWrite) {
      if (Status status = state_->grant.check_selection(request.data); !status) return status;
      max_size = request.data.size();
      pin_job(request.data);
    }
    call.filter =
        make_reply_filter<protocol::ChangeRequest::Reply>([this, id = request.file, max_size](auto& reply) {
          reply.size = std::min(reply.size, max_size);
          if (files_.contains(id)) files_.at(id).opened.traits = reply.traits;
        });
    return {};
  }

  Status check_request(protocol::AbandonChangeRequest& request, PendingCall& /*call*/) {
    request = {.changed_file = request.changed_file};  // A guest adds no text to `results/`.
    return {};
  }

  Status check_request(protocol::DiscardRequest& request, PendingCall& /*call*/) {
    state_->file_count -= files_.erase(request.discarded_file);
    return {};
  }

  Status check_request(protocol::TemporaryGroupRequest& /*request*/, PendingCall& call) {
    if (Status status = count_new_file(); !status) return status;
    ++group_count_;
    call.filter = [this](std::string_view body) {
      const auto reply = decode_value<protocol::ReplyBody<std::string>>(body);
      const std::string* path = reply ? std::get_if<std::string>(&*reply) : nullptr;
      path != nullptr ? void(state_->group_owners[*path] = this) : uncount_group();
      return std::string(body);
    };
    return {};
  }

  Status check_request(protocol::ClaimGroupRequest& request, PendingCall& /*call*/) {
    if (std::erase(state_->claimable_groups, request.path) == 0)
      return make_error(EACCES, "the group was not created with this credential");
    return count_new_file().map([&] {
      ++group_count_;
      state_->group_owners.emplace(request.path, this);
    });
  }

  Status check_request(protocol::RemoveDirectoryRequest& request, PendingCall& call) {
    const auto group = state_->group_owners.find(request.path);
    if (group == state_->group_owners.end() || group->second != this)
      return make_error(EACCES, "a credential removes only the temporary groups of its connection");
    state_->group_owners.erase(group);
    call.filter = make_reply_filter<protocol::EmptyReply>([this](const auto& /*reply*/) { uncount_group(); });
    return {};
  }

  void uncount_group() {
    --group_count_;
    --state_->file_count;
  }

  // Returns the start of `path` that names a temporary group of the credential, or an empty string.
  std::string_view find_own_group(std::string_view path) const {
    const std::string_view group = path.substr(0, path.find('/', kGroupPrefix.size()));
    return state_->group_owners.contains(group) ? group : "";
  }

  std::string get_job_directory() const { return "jobs/" + state_->grant.get_job(); }

  // The members of such a group are ranks of the job, and have their rules.
  std::string get_job_path(std::string_view path) const {
    const std::string_view group = find_own_group(path);
    return (group.empty() ? "" : get_job_directory()) + std::string(path.substr(group.size()));
  }

  // A client without a link may be dead, and gives way. Its end lowers `count`.
  bool make_room(const size_t& count, size_t max_count) const {
    while (count >= max_count && evict_client_()) continue;
    return count < max_count;
  }

  Status count_new_file() {
    if (!make_room(state_->file_count, kMaxGuestFileCount))
      return make_error(EMFILE, "a credential has at most {} open files and groups", kMaxGuestFileCount);
    ++state_->file_count;
    return {};
  }

  // An ID with a pending call stays in use: the front end would give it the file of that call.
  Status add_file(protocol::FileId id, GuestFile file) {
    if (files_.contains(id) ||
        std::ranges::any_of(calls_, [id](const auto& item) { return item.second.file == id; }))
      return make_error(EINVAL, "the file ID {} is in use", id);
    return count_new_file().map([&] { files_[id] = std::move(file); });
  }

  // After a failure, the file counts until the client discards it, as it does at the front end.
  Result<std::string> finish_open(protocol::FileId id, std::string_view body) {
    return make_reply_filter<protocol::OpenRequest::Reply>([this, id](protocol::OpenRequest::Reply& reply) {
      const std::string ticket = std::to_string(++state_->ticket_count);
      if (const auto found = files_.find(id); found != files_.end()) {
        found->second.ticket = ticket;
        found->second.opened = {reply.traits, reply.client_id, std::move(reply.checkpoint)};
      }
      reply.checkpoint = ticket;
      std::erase_if(reply.survey.job_names,
                    [this](const std::string& name) { return name != state_->grant.get_job(); });
    })(body);
  }

  std::shared_ptr<SharedState> state_;
  remote::ClientEvictor evict_client_;
  std::string pinned_text_;  // Of the latest request.
  std::map<protocol::FileId, GuestFile> files_;
  std::map<protocol::CallId, PendingCall> calls_;
  size_t group_count_ = 0;    // Includes those that are being created.
  bool has_request_ = false;  // The first one is the hello, which even a busy credential may send.
};

}  // namespace

remote::PolicyFactory create_guest_policy_factory(uint64_t credential_id, Grant grant) {
  return [state = std::make_shared<SharedState>(SharedState{credential_id, std::move(grant)})](
             remote::ClientEvictor evict_client) {
    return std::make_unique<GuestPolicy>(state, std::move(evict_client));
  };
}

}  // namespace tgfs::share
