// Makes a remote client's stream that of a client on the front end's host.
#pragma once

#include "tgfs/remote/request_policy.h"
#include "tgfs/remote/stream_set.h"

namespace tgfs::remote {

// The clients of one tunnel. The front end keeps their files beyond the end of their connections, which may
// be that of the gateway, until it is told here.
class TunnelClients {
 public:
  explicit TunnelClients(std::string socket_path) : socket_path_(std::move(socket_path)) {}

  void add_client(uint64_t key, client_protocol::CallId hello_call) { hello_calls_[key] = hello_call; }
  void release_client(uint64_t key);
  void release_all_clients();

 private:
  std::string socket_path_;  // Of the front end.
  std::map<uint64_t, client_protocol::CallId> hello_calls_;
};

// The filter converts times to this host's clock, and removes what refers to the client's host: its processes
// and shared memory. A null `policy` admits every request.
std::unique_ptr<StreamFilter> create_client_proxy(std::unique_ptr<RequestPolicy> policy,
                                                  std::shared_ptr<TunnelClients> clients);

// Returns the response of a front end that refuses `call`, or with kNoCall the connection.
std::string encode_refusal(client_protocol::CallId call, const Error& error);

}  // namespace tgfs::remote
