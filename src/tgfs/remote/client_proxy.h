// Makes a remote client's stream that of a client on the front end's host.
#pragma once

#include "tgfs/remote/request_policy.h"
#include "tgfs/remote/stream_set.h"

namespace tgfs::remote {

// The filter converts times to this host's clock, and removes what refers to the client's host: its processes
// and shared memory. A null `policy` admits every request.
std::unique_ptr<StreamFilter> create_client_proxy(std::unique_ptr<RequestPolicy> policy);

// Returns the response of a front end that refuses `call`, or with kNoCall the connection.
std::string encode_refusal(client_protocol::CallId call, const Error& error);

}  // namespace tgfs::remote
