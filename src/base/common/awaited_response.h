// Tells the transport on which links a response is due.
#pragma once

#include <utility>

#include "base/common/environment.h"

namespace tgfs {

// While one exists for a link, the transport repairs the link's lost packets in both directions without
// waiting for TCP's retransmission timer. It follows the request's `send_message`, and ends with the last
// response. `environment` outlives it.
class AwaitedResponse {
 public:
  AwaitedResponse() = default;
  AwaitedResponse(Environment& environment, LinkId link) : environment_(&environment), link_(link) {
    environment.begin_response_wait(link);
  }
  AwaitedResponse(AwaitedResponse&& other) noexcept
      : environment_(std::exchange(other.environment_, nullptr)), link_(other.link_) {}
  AwaitedResponse& operator=(AwaitedResponse other) noexcept {
    std::swap(environment_, other.environment_);
    std::swap(link_, other.link_);
    return *this;
  }
  ~AwaitedResponse() {
    if (environment_ != nullptr) environment_->end_response_wait(link_);
  }

 private:
  Environment* environment_ = nullptr;
  LinkId link_ = kNoLink;
};

}  // namespace tgfs
