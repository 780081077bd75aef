#include "vfs/fuse/init_request.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/common/file_descriptor.h"

namespace tgfs::fuse {
namespace {

constexpr uint32_t kParallelDirectoryOperationsFlag = 1U << 18;  // Older kernel headers lack its name.

bool offers_parallel_operations(const fuse_buf& request) {
  fuse_in_header header{};
  uint32_t flags = 0;
  constexpr size_t kFlagsOffset = sizeof header + offsetof(fuse_init_in, flags);
  if (request.size < kFlagsOffset + sizeof flags) return false;
  std::memcpy(&header, request.mem, sizeof header);
  std::memcpy(&flags, static_cast<const char*>(request.mem) + kFlagsOffset, sizeof flags);
  return header.opcode == FUSE_INIT && (flags & kParallelDirectoryOperationsFlag) != 0;
}

struct InitReply {
  fuse_out_header header;
  fuse_init_out settings;
  std::array<char, 256> later_settings;
};

// libfuse writes its reply to a pipe that has the device's number meanwhile. After an error, it has not seen
// `request`.
Result<InitReply> capture_reply(fuse_session* session, const fuse_buf& request) {
  const int descriptor = fuse_session_fd(session);
  const FileDescriptor device(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  std::array<int, 2> ends{-1, -1};
  const bool has_pipe = ::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0;
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  if (!device || !has_pipe || ::dup3(write_end.get(), descriptor, O_CLOEXEC) < 0)
    return make_system_error("cannot redirect /dev/fuse");
  fuse_session_process_buf(session, &request);
  ::dup3(device.get(), descriptor, O_CLOEXEC);
  InitReply reply{};
  std::ignore = ::read(read_end.get(), &reply, sizeof reply);
  return reply;
}

}  // namespace

void process_init_request(fuse_session* session, const fuse_buf& request) {
  Result<InitReply> reply = capture_reply(session, request);
  if (!reply) return fuse_session_process_buf(session, &request);
  if (offers_parallel_operations(request)) reply->settings.flags |= kParallelDirectoryOperationsFlag;
  std::ignore = ::write(fuse_session_fd(session), &*reply, reply->header.len);
}

Status replay_init_request(fuse_session* session, std::string request) {
  const Result<InitReply> reply = capture_reply(session, {.size = request.size(), .mem = request.data()});
  return reply ? Status() : forward_error(reply);
}

}  // namespace tgfs::fuse
