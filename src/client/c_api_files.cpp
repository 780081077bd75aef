// The C library's calls on files.
#include "base/common/file_version.h"
#include "client/block_sizer.h"
#include "client/c_api.h"

namespace protocol = tgfs::client_protocol;
using tgfs::forward_error;
using tgfs::Result;
using tgfs::run_api_call;

static_assert(TGFS_MAX_WRITE_BYTES == tgfs::kMaxWriteBytes);
static_assert(TGFS_O_READ_AT_OPEN == tgfs::kReadAtOpenFlag);

namespace {

// Returns the number of bytes received.
Result<size_t> read_range(tgfs_file& file, uint64_t offset, uint64_t size,
                          const protocol::PayloadAllocator& allocate) {
  return file.connection->run_call<size_t>([&](protocol::Channel& /*channel*/, auto on_done) {
    file.remote->read(offset, size, allocate, std::move(on_done));
  });
}

}  // namespace

tgfs_file::~tgfs_file() {
  connection->run_task([this](protocol::Channel& /*channel*/) { remote.reset(); });
}

tgfs_file* tgfs_open(tgfs_session* session, const char* path, int flags) {
  return run_api_call<tgfs_file*>(nullptr, {session, path}, [&]() -> Result<tgfs_file*> {
    auto remote = session->connection->run_call<protocol::RemoteFile::Pointer>(
        [&](protocol::Channel& channel, auto on_done) {
          protocol::RemoteFile::open(channel, path, flags, std::nullopt, std::move(on_done));
        });
    if (!remote) return forward_error(remote);
    (*remote)->record_open_return();
    return new tgfs_file{session->connection, std::move(*remote)};
  });
}

ssize_t tgfs_read(tgfs_file* file, void* buffer, size_t size, uint64_t offset) {
  return run_api_call<ssize_t>(-1, {file, buffer}, [&] {
    const Result<size_t> received_size = read_range(*file, offset, size, [&](size_t payload_size) {
      return std::span(static_cast<char*>(buffer), std::min(size, payload_size));
    });
    const std::optional<tgfs::Error>& failure = file->remote->get_read_failure();
    const bool is_end = size > 0 && received_size == 0;
    return is_end && failure ? tl::unexpected(*failure) : received_size;
  });
}

const char* tgfs_read_all(tgfs_file* file, size_t* size) {
  return run_api_call<const char*>(nullptr, {file}, [&]() -> Result<const char*> {
    tgfs::ReceiveBuffer& content = file->content;
    protocol::RemoteFile& remote = *file->remote;
    content.clear();
    remote.rewind_report();
    Result<size_t> received_size;
    // Generated content arrives whole.
    tgfs::BlockSizer sizer(tgfs::kMaxFetchBytes);
    const bool is_real_file = remote.get_traits().is_single_real_file;
    do {
      const size_t offset = content.get_bytes().view.size();
      received_size =
          read_range(*file, offset, is_real_file ? sizer.get_size() : UINT64_MAX, [&](size_t payload_size) {
            content.shrink(offset);
            return content.extend(payload_size);
          });
      if (!received_size) return forward_error(received_size);
    } while (*received_size > 0 &&
             ((is_real_file && sizer.finish_read(*received_size)) || remote.has_pending_report()));
    const std::string_view text = content.get_bytes().view;
    if (size != nullptr) *size = text.size();
    return text.data();
  });
}

ssize_t tgfs_write(tgfs_file* file, const void* data, size_t size, uint64_t offset) {
  return run_api_call<ssize_t>(-1, {file, size > 0 ? data : ""}, [&] {
    const auto write = [&](protocol::Channel& /*channel*/, auto on_done) {
      file->remote->apply_change({.offset = offset, .data = {static_cast<const char*>(data), size}},
                                 std::move(on_done));
    };
    return file->connection->run_call<uint64_t>(write).map([size](uint64_t /*unused*/) { return size; });
  });
}

bool tgfs_is_complete(const tgfs_file* file) { return file != nullptr && file->remote->is_complete(); }

int tgfs_discard(tgfs_file* file) {
  if (file != nullptr && file->remote->has_changed()) return tgfs_close(file);
  const tgfs::CancellationGuard guard;
  delete file;
  return 0;
}

int tgfs_close(tgfs_file* file) {
  if (file == nullptr) return 0;
  return run_api_call(-1, {}, [&] {
    const std::unique_ptr<tgfs_file> owner(file);
    if (!file->remote->needs_finish()) return Result<int>(0);
    return tgfs::make_return_code(file->connection->run_call<void>(
        [&](protocol::Channel& /*channel*/, auto on_done) { file->remote->close(std::move(on_done)); }));
  });
}
