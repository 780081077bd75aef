#include "vfs/fuse/caller_buffer.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <set>
#include <sstream>

#include "base/common/file_descriptor.h"
#include "base/common/parsing.h"

namespace tgfs::fuse {
namespace {

// Returns the number of bytes read.
uint64_t read_memory(pid_t thread, uint64_t address, void* destination, uint64_t size) {
  const iovec local{destination, size};
  const iovec remote{std::bit_cast<void*>(address), size};
  return std::max<ssize_t>(0, process_vm_readv(thread, &local, 1, &remote, 1, 0));
}

std::deque<ByteRange> read_segments(pid_t thread, const SystemCall& call) {
  const uint64_t address = call.arguments[1];
  const uint64_t count = call.arguments[2];
  if (call.is_write_of_size(count)) return {{address, count}};
  if ((call.number != SYS_writev && call.number != SYS_pwritev && call.number != SYS_pwritev2) ||
      count > IOV_MAX)
    return {};
  std::vector<iovec> vectors(count);
  if (read_memory(thread, address, vectors.data(), count * sizeof(iovec)) != count * sizeof(iovec)) return {};
  std::deque<ByteRange> segments;
  for (const iovec& vector : vectors)
    segments.push_back({std::bit_cast<uint64_t>(vector.iov_base), vector.iov_len});
  return segments;
}

// A truncation of a mapped file ends the call with a count below what was written ahead. A thread that waits
// for a page of its own process's mount can't be killed.
// A program and its libraries, which hold literals and static arrays, do not count.
bool is_in_mapped_file(pid_t thread, const std::deque<ByteRange>& segments) {
  const Result<std::string> maps = read_file(fmt::format("/proc/{}/maps", thread));
  if (!maps) return true;
  std::istringstream lines(*maps);
  std::set<std::pair<std::string, ino_t>> buffer_files;
  std::set<std::pair<std::string, ino_t>> program_files;
  for (std::string line; std::getline(lines, line);) {
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::string permissions;
    uint64_t offset = 0;
    std::string device;
    ino_t number = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> permissions >> offset >> device >>
        std::dec >> number;
    if (number == 0) continue;
    const auto overlaps_mapping = [&](const ByteRange& segment) {
      return segment.length > 0 && segment.offset < end && begin < segment.offset + segment.length;
    };
    if (std::ranges::any_of(segments, overlaps_mapping)) buffer_files.emplace(device, number);
    if (permissions == "r-xp") program_files.emplace(device, number);
  }
  return !std::ranges::includes(program_files, buffer_files);
}

// The kernel turns each fatal signal into a pending SIGKILL of every thread.
bool has_fatal_signal(pid_t thread) {
  constexpr std::string_view kLabel = "\nSigPnd:\t";
  const std::string text = read_file(fmt::format("/proc/{}/status", thread)).value_or("");
  const size_t index = text.find(kLabel);
  return index != std::string::npos &&
         (parse_leading_number(std::string_view(text).substr(index + kLabel.size()), 16) &
          (1U << (SIGKILL - 1))) != 0;
}

}  // namespace

bool SystemCall::is_write_of_size(uint64_t size) const {
  return (number == SYS_write || number == SYS_pwrite64) && arguments[2] == size;
}

std::optional<CallerBuffer> CallerBuffer::find_rest(pid_t thread, const SystemCall& call, uint64_t position,
                                                    std::string_view first_part) {
  CallerBuffer buffer;
  buffer.thread_ = thread;
  buffer.segments_ = read_segments(thread, call);
  for (const ByteRange& segment : buffer.segments_) buffer.size_ += segment.length;
  if (buffer.size_ == first_part.size()) return CallerBuffer();
  rlimit limit{};
  if (buffer.size_ < first_part.size() || prlimit(thread, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
      is_in_mapped_file(thread, buffer.segments_))
    return std::nullopt;
  // The kernel shortens the call to these limits.
  const uint64_t max_call_size = INT_MAX & -getpagesize();
  buffer.size_ = std::min({buffer.size_, max_call_size, limit.rlim_cur - std::min(limit.rlim_cur, position)});
  if (buffer.take_bytes(first_part.size()) != first_part) return std::nullopt;
  std::optional<CallTracker> tracker = CallTracker::track_call(thread);
  if (!tracker) return std::nullopt;
  buffer.tracker_ = std::make_shared<CallTracker>(std::move(*tracker));
  return buffer;
}

std::string CallerBuffer::take_bytes(uint64_t max_size) {
  if (has_fatal_signal(thread_)) size_ = 0;
  std::string bytes(std::min(max_size, size_), '\0');
  uint64_t offset = 0;
  while (offset < bytes.size() && size_ > 0) {
    ByteRange& segment = segments_.front();
    const uint64_t length = std::min(segment.length, bytes.size() - offset);
    const uint64_t count = read_memory(thread_, segment.offset, &bytes[offset], length);
    offset += count;
    size_ = count == length ? size_ - count : 0;
    segment = {segment.offset + count, segment.length - count};
    if (segment.length == 0) segments_.pop_front();
  }
  bytes.resize(offset);
  return bytes;
}

}  // namespace tgfs::fuse
