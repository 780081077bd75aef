#include "tgfs/remote/client_monitor.h"

#include <sys/socket.h>

#include <array>

#include "base/common/process_state.h"
#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::remote {
namespace {

namespace protocol = client_protocol;

class ClientMonitor final : public StreamFilter {
 public:
  explicit ClientMonitor(int socket)
      : creator_pid_(protocol::get_peer_credentials(socket).value_or(ucred{}).pid) {
    const int passes_credentials = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_PASSCRED, &passes_credentials, sizeof passes_credentials);
  }

  void inspect_socket(int descriptor) override {
    char byte = 0;
    iovec vector{&byte, sizeof byte};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    msghdr message{
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    if (::recvmsg(descriptor, &message, MSG_PEEK | MSG_DONTWAIT) <= 0 || message.msg_controllen == 0) return;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof sender);
    if (sender.pid != 0) sender_pid_ = sender.pid;
  }

  bool may_respond() const override { return false; }

  bool is_abandoned() const override {
    return !is_shared_ && has_process_exited(creator_pid_) && has_process_exited(sender_pid_);
  }

  Status filter_requests(std::string_view bytes, Duration /*clock_offset*/, std::string& to_socket,
                         std::string& /*to_peer*/) override {
    to_socket += bytes;
    return {};
  }

  Status filter_responses(std::string_view bytes, std::string& to_peer) override {
    to_peer += bytes;
    while (!bytes.empty()) {
      const size_t size = std::min<uint64_t>(bytes.size(), missing_size_);
      frame_prefix_ +=
          bytes.substr(0, std::min(size, kHeaderBytes + share_body_.size() - frame_prefix_.size()));
      bytes.remove_prefix(size);
      if ((missing_size_ -= size) == 0) finish_part();
    }
    return {};
  }

 private:
  static constexpr size_t kHeaderBytes = sizeof(protocol::RequestHeader);

  // Follows a request's header, and its body.
  void finish_part() {
    protocol::RequestHeader header;
    std::memcpy(&header, frame_prefix_.data(), kHeaderBytes);
    if (frame_prefix_.size() == kHeaderBytes && header.body_size > 0)
      return void(missing_size_ = header.body_size);
    is_shared_ |= header.body_size == share_body_.size() && frame_prefix_.ends_with(share_body_);
    frame_prefix_.clear();
    missing_size_ = kHeaderBytes;
  }

  const std::string share_body_ = encode_value(protocol::Request(protocol::ShareConnectionRequest{}));
  const pid_t creator_pid_;
  pid_t sender_pid_ = creator_pid_;  // A client may become a daemon after it has connected.
  bool is_shared_ = false;
  std::string frame_prefix_;
  uint64_t missing_size_ = kHeaderBytes;
};

}  // namespace

std::unique_ptr<StreamFilter> create_client_monitor(const FileDescriptor& socket) {
  return std::make_unique<ClientMonitor>(socket.get());
}

}  // namespace tgfs::remote
