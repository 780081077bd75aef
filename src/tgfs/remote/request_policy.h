// What a gateway lets one client do.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"

namespace tgfs::remote {

// Sees every request and response of one stream.
class RequestPolicy {
 public:
  virtual ~RequestPolicy() = default;

  virtual uint64_t get_credential_id() const = 0;
  virtual uint64_t get_max_request_bytes() const = 0;
  // Returns the request for the front end, which is valid until the next call, or the error for the client.
  virtual Result<client_protocol::Request> admit_request(client_protocol::CallId call,
                                                         const client_protocol::Request& request) = 0;
  // Returns the body of the response for the client. An error ends the stream.
  virtual Result<std::string> filter_response(client_protocol::CallId call, std::string body) = 0;
};

// Ends the streams of the client that has been without a link for the longest time, which destroys their
// policies. Returns false if there is none.
using ClientEvictor = std::function<bool()>;
using PolicyFactory = std::function<std::unique_ptr<RequestPolicy>(ClientEvictor)>;

}  // namespace tgfs::remote
