#include "provider/process/resume_at_exit.h"

#include <sys/socket.h>

#include <csignal>
#include <cstring>

namespace tgfs::process {
namespace {

// These are not used for pipes.
constexpr int kReservedDescriptorCount = 16;

bool is_below_reserve(const FileDescriptor& file) {
  return file && file.get() < sysconf(_SC_OPEN_MAX) - kReservedDescriptorCount;
}

struct PipeMessage {
  using Ends = std::array<int, 2>;

  explicit PipeMessage(iovec bytes) : data(bytes) {}

  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Ends))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

void ResumeAtExit::arm(const Process& process, int min_descriptor) {
  if (pipe_.first) return;
  auto pipe = create_pipe();
  if (!pipe) return;
  for (FileDescriptor* end : {&pipe->first, &pipe->second}) {
    if (end->get() < min_descriptor) end->reset(fcntl(end->get(), F_DUPFD_CLOEXEC, min_descriptor));
    if (!is_below_reserve(*end)) return;
  }
  pipe_ = std::move(*pipe);
  for (const int descriptor : {pipe_.first.get(), pipe_.second.get()})
    process.set_as_signal_owner(descriptor, SIGCONT);
}

void ResumeAtExit::disarm() {
  if (!pipe_.first) return;
  for (const int descriptor : {pipe_.first.get(), pipe_.second.get()}) fcntl(descriptor, F_SETOWN, 0);
  pipe_ = {};
}

DescriptorPair ResumeAtExit::send_pipe(const FileDescriptor& socket, std::span<const std::byte> message) {
  PipeMessage output({const_cast<std::byte*>(message.data()), message.size()});
  const PipeMessage::Ends ends{pipe_.first.get(), pipe_.second.get()};
  cmsghdr* control = CMSG_FIRSTHDR(&output.header);
  *control = {CMSG_LEN(sizeof ends), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), ends.data(), sizeof ends);
  if (pipe_.first && sendmsg(socket.get(), &output.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) disarm();
  return std::exchange(pipe_, {});
}

bool ResumeAtExit::receive_pipe(int socket, std::span<std::byte> message) {
  disarm();
  PipeMessage input({message.data(), message.size()});
  if (recvmsg(socket, &input.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) <= 0) return false;
  PipeMessage::Ends ends{-1, -1};
  if (const cmsghdr* control = CMSG_FIRSTHDR(&input.header))
    std::memcpy(ends.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
  pipe_ = {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  return true;
}

void ResumeAtExit::adopt_pipe(ResumeAtExit& other) {
  if (!is_below_reserve(other.pipe_.first) || !is_below_reserve(other.pipe_.second)) return;
  disarm();
  pipe_ = std::exchange(other.pipe_, {});
}

}  // namespace tgfs::process
