#include "base/common/file_descriptor.h"

#include <sys/socket.h>

#include <sys/stat.h>

#include <array>

namespace tgfs {

Result<std::string> read_file(const std::string& path, int directory_descriptor) {
  const FileDescriptor file(openat(directory_descriptor, path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error(path);
  std::string content;
  std::array<char, 16384> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (size < 0) return make_system_error(path);
    // Growing by doubling would touch three times the memory of a large file.
    if (struct stat status{}; content.size() == buffer.size() && fstat(file.get(), &status) == 0)
      content.reserve(status.st_size);
    content.append(buffer.data(), size);
  }
  return content;
}

Status write_all(int descriptor, std::string_view& data) {
  while (!data.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, data.data(), data.size()));
    if (size < 0) return make_system_error("write");
    data.remove_prefix(size);
  }
  return {};
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<DescriptorPair> create_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  return DescriptorPair(ends[0], ends[1]);
}

Result<DescriptorPair> create_socket_pair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error("cannot create a socket pair");
  }
  return DescriptorPair(ends[0], ends[1]);
}

}  // namespace tgfs
