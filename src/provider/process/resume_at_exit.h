// Makes the kernel send SIGCONT to a process when the processes that could resume it are killed.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// Closing one end of a pipe signals the owner of the other, and the kernel may close either end first.
class ResumeAtExit {
 public:
  ~ResumeAtExit() { disarm(); }

  void arm(const Process& process, int min_descriptor = 0);
  void disarm();

  // Passes the pipe and `message` through `socket`, without waiting. The signal then follows the close of all
  // copies: the returned one, and the receiver's or the socket's. Disarms if the socket is full.
  DescriptorPair send_pipe(const FileDescriptor& socket, std::span<const std::byte> message);
  // Replaces the pipe. Returns false if the socket has no message.
  bool receive_pipe(int socket, std::span<std::byte> message);
  // Replaces the pipe with that of `other`, unless that would exhaust the descriptors.
  void adopt_pipe(ResumeAtExit& other);

 private:
  DescriptorPair pipe_;
};

}  // namespace tgfs::process
