// Serves the requests of one client. Destroying it releases the client's files and temporary groups.
#pragma once

#include <map>
#include <set>

#include "runtime/client_protocol/messages.h"
#include "vfs/namespace/file_system.h"
#include "vfs/socket/change_expiries.h"
#include "vfs/socket/client_records.h"
#include "vfs/socket/credential_registry.h"
#include "vfs/socket/frame_stream.h"
#include "vfs/socket/payload_arena.h"

namespace tgfs {

class ClientConnection;

// The owner of a temporary group whose client is on another host.
inline constexpr pid_t kRemoteClientPid = -1;

struct ServerContext {
  EventLoop& loop;
  FileSystem& file_system;
  SessionService& session;
  std::function<void()> on_shut_down;
  // A client of an earlier front end may still use the name of a group that is lost.
  uint64_t temporary_group_count =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  std::set<ClientConnection*> mounts;
  std::map<uint64_t, ClientConnection*> latest_connections;  // By HelloRequest::client_key.
  // The temporary groups of earlier front ends that no connection has claimed, each with its client's PID.
  std::map<std::string, pid_t> unclaimed_groups = file_system.list_temporary_groups();
  ClientRecords clients{*file_system.get_journal()};
  CredentialRegistry credentials{file_system.get_journal()};
  std::shared_ptr<RequestAdmission> admission =
      std::make_shared<RequestAdmission>(RequestAdmission{file_system.get_budget()});
};

class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(ServerContext& context, FileDescriptor socket, std::function<void()> on_closed);
  ~ClientConnection();

 private:
  struct FileEntry {
    Result<OpenFilePointer> file = make_error(EBADF, "the open of the file is pending");
    std::string path;           // Only of a mount's file that is open for writing.
    bool is_read_only = false;  // It then takes nothing of the memory that is kept for `ctl`.
    int flags = 0;
    int running_change_count = 0;        // Of those that take several operations.
    std::shared_ptr<const void> writer;  // See ResultStore::add_writer.
    // Until the first change of a `writer` on another host: an operation number that is as old as the open.
    uint64_t unwritten_since = 0;
  };

  // The stream has ended. The client of a gateway may return by another route.
  void handle_stream_end();
  void abandon_calls();
  void release_resources();
  // Runs no further request, and releases the resources.
  void retire_connection();
  std::vector<pid_t> list_client_pids() const;
  void update_client_record();
  void remove_client_record();
  // Takes what the client can restore from its `previous` connection, which runs no further request.
  void replace_connection(ClientConnection& previous);
  // A forked child may keep the socket open after the client has exited.
  void check_client();
  FileEntry& add_file(client_protocol::FileId id, std::string_view path, int flags);
  void set_file(FileEntry& entry, const OpenFilePointer& file, bool is_restored);
  // Whether the open of this remote client's file is the latest that its process session is known to have
  // done.
  bool awaits_first_write(const FileEntry& entry) const;
  // Whether the first write of a file of `client_id` may be stuck on its way to this connection. A command
  // that exits at its timeout never passes on that report.
  bool may_have_lost_write(ClientId client_id) const;
  ClientId identify_caller(const client_protocol::OpenRequest& request) const;
  void remove_file(client_protocol::FileId id);
  // A call that waits for the last close of another file has its whole timeout after that.
  void extend_waiting_call(const ClientCall& call, std::string_view path);
  // Whether this mount has a file whose last close may affect `path`.
  bool has_unfinished_file(std::string_view path) const;
  // The kernel tells a mount of a last close only after that has returned. Runs `task` when this mount has
  // passed on those so far.
  // `max_duration` is the caller's limit for that wait.
  void start_barrier(Duration max_duration, std::function<void()> task);
  // A request first passes a barrier of each mount that needs one, except for `passed_mounts`.
  void dispatch_request(const ClientCall& call, std::string_view body,
                        const std::set<ClientConnection*>& passed_mounts = {});
  void handle_request(const ClientCall& call, const client_protocol::BarrierRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ReleaseSlotRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::HelloRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::StatRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ListRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::OpenRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::RestoreRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::DiscardRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::AbandonChangeRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::RenewChangeRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ClockRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::MakeDirectoryRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::RemoveDirectoryRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::TemporaryGroupRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ClaimGroupRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ShareConnectionRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ReleaseClientRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::TopologyRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::CountersRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::RemoveDaemonsRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ShutDownRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::GuessJobsRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::AddCredentialRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ListCredentialsRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::RevokeCredentialRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::UseCredentialRequest& request);
  void handle_request(const ClientCall& call, const client_protocol::ReadRequest& request,
                      const OpenFilePointer& file);
  void handle_request(const ClientCall& call, const client_protocol::EventsRequest& request,
                      const OpenFilePointer& file);
  void handle_request(const ClientCall& call, const client_protocol::ChangeRequest& request,
                      const OpenFilePointer& file);
  void handle_request(const ClientCall& call, const client_protocol::VersionRequest& request,
                      const OpenFilePointer& file);
  void handle_request(const ClientCall& call, const client_protocol::EarliestTimeRequest& request,
                      const OpenFilePointer& file);
  void handle_request(const ClientCall& call, const client_protocol::FormatNodesRequest& request,
                      const OpenFilePointer& file);

  template <typename Reply>
  void send_reply(const ClientCall& call, Reply reply, const ChunkedContent& payload = {});
  void send_status(const ClientCall& call, const Status& status);
  // Returns a callback that sends an error or passes the value to `on_value`, unless the connection has
  // ended.
  template <typename Value, typename Handler>
  Callback<Value> make_callback(const ClientCall& call, Handler on_value);
  // The same, for a value that is the reply.
  template <typename Value>
  Callback<Value> make_callback(const ClientCall& call);
  Callback<void> make_status_callback(const ClientCall& call);

  ServerContext& context_;
  pid_t client_pid_;
  // Of the latest file. A client may become a daemon after it has connected.
  pid_t opener_pid_ = client_pid_;
  const bool is_remote_ = client_pid_ == ::getpid();  // See ClientServer::connect_remote_client.
  bool is_mount_ = false;
  bool has_gateway_ = false;
  std::vector<pid_t> recorded_pids_;  // In `context_.clients`.
  std::function<void()> on_closed_;
  uint64_t credential_id_ = 0;  // Of a guest.
  uint64_t client_key_ = 0;
  uint64_t pending_restore_count_ = 0;
  client_protocol::CallId hello_call_ = 0;  // Orders the connections of one client.
  FrameStream stream_;
  PayloadArena arena_;
  std::map<client_protocol::FileId, FileEntry> files_;
  // Those of the previous connection. They keep their groups open until the restores have arrived.
  std::map<client_protocol::FileId, OpenFilePointer> inherited_files_;
  ChangeExpiries change_expiries_;
  size_t read_only_file_count_ = 0;
  std::set<std::string> temporary_groups_;
  std::unique_ptr<Timer> client_check_timer_;  // Null if no process of this host owns the files.
  std::unique_ptr<Timer> close_timer_;         // Only after the end of the stream.
  std::map<uint64_t, std::pair<std::function<void()>, std::unique_ptr<Timer>>> barriers_;
  uint64_t last_barrier_id_ = 0;
};

}  // namespace tgfs
