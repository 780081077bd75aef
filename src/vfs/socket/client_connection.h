// Serves the requests of one client. Destroying it releases the client's files and temporary groups.
#pragma once

#include <map>
#include <set>

#include "runtime/client_protocol/messages.h"
#include "vfs/namespace/file_system.h"
#include "vfs/socket/frame_stream.h"

namespace tgfs {

struct ServerContext {
  EventLoop& loop;
  FileSystem& file_system;
  SessionService& session;
  std::function<void()> on_shut_down;
  uint64_t temporary_group_count = 0;
  std::shared_ptr<RequestAdmission> admission =
      std::make_shared<RequestAdmission>(RequestAdmission{file_system.get_budget()});
};

class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(ServerContext& context, FileDescriptor socket, std::function<void()> on_closed);
  ~ClientConnection();

 private:
  Duration get_max_wait(std::string_view body_prefix) const;
  // A waiting write would overwrite what other clients write from now on.
  void cancel_waiting_writes();
  void release_resources();
  // A forked child may keep the socket open after the client has exited.
  void check_client();
  void dispatch_request(std::string_view body);
  void handle_request(const client_protocol::StatRequest& request);
  void handle_request(const client_protocol::ListRequest& request);
  void handle_request(const client_protocol::OpenRequest& request);
  void handle_request(const client_protocol::ReadRequest& request, const OpenFilePointer& file);
  void handle_request(const client_protocol::WriteFileRequest& request, const OpenFilePointer& file);
  void handle_request(const client_protocol::CloseRequest& request, const OpenFilePointer& file);
  void handle_request(const client_protocol::MakeDirectoryRequest& request);
  void handle_request(const client_protocol::RemoveDirectoryRequest& request);
  void handle_request(const client_protocol::TemporaryGroupRequest& request);
  void handle_request(const client_protocol::ShareConnectionRequest& request);
  void handle_request(const client_protocol::TopologyRequest& request);
  void handle_request(const client_protocol::CountersRequest& request);
  void handle_request(const client_protocol::RemoveDaemonsRequest& request);
  void handle_request(const client_protocol::ShutDownRequest& request);
  void handle_request(const client_protocol::GuessJobsRequest& request);
  void handle_request(const client_protocol::SurveyRequest& request, const OpenFilePointer& file);
  void handle_request(const client_protocol::FormatNodesRequest& request, const OpenFilePointer& file);

  template <typename Reply>
  void send_reply(Reply reply, const ChunkedContent& payload = {});
  void send_listing(Listing listing);
  void send_status(const Status& status);
  // Returns a callback that sends an error or passes the value to `on_value`, unless the connection has
  // ended.
  template <typename Value, typename Handler>
  Callback<Value> make_callback(Handler on_value);

  ServerContext& context_;
  pid_t client_pid_;
  pid_t opener_pid_ =
      client_pid_;  // Of the latest file. A client may become a daemon after it has connected.
  FrameStream stream_;
  std::map<client_protocol::FileId, OpenFilePointer> files_;
  std::set<client_protocol::FileId>
      read_only_file_ids_;  // They take nothing of the memory that is kept for `ctl`.
  client_protocol::FileId last_file_id_ = 0;
  std::set<std::string> temporary_groups_;
  std::unique_ptr<Timer> client_check_timer_;
};

}  // namespace tgfs
