// The C library's calls on files.
#include "base/common/parsing.h"
#include "client/c_api.h"

namespace protocol = tgfs::client_protocol;
using tgfs::forward_error;
using tgfs::Result;
using tgfs::run_api_call;

static_assert(TGFS_MAX_WRITE_BYTES == tgfs::kMaxWriteBytes);
static_assert(TGFS_O_READ_AT_OPEN == tgfs::kReadAtOpenFlag);

namespace {

// The front end may have the report of the canceled write, of an earlier one, or none.
tl::unexpected<tgfs::Error> make_canceled_write_error() {
  return tgfs::make_error(ENOTCONN,
                          "a write of this file has timed out without a report; open the file again");
}

bool is_follow_path(std::string_view path) {
  return tgfs::consume_prefix(path, "nodes/") && path.substr(path.find('/') + 1).starts_with("follow/");
}

// Returns the number of bytes received.
Result<size_t> read_range(tgfs_file& file, uint64_t offset, uint64_t size,
                          const tgfs::Connection::PayloadAllocator& allocate) {
  if (file.has_canceled_write) return make_canceled_write_error();
  size_t received_size = 0;
  // A write that has taken effect must not lose its report.
  const auto reply = file.connection->send_request(
      protocol::ReadRequest{file.id, offset, size}, file.timeout,
      [&](size_t payload_size) {
        received_size = payload_size;
        return allocate(payload_size);
      },
      /*part_count=*/1, /*must_send=*/file.has_written);
  if (!reply) return forward_error(reply);
  file.is_complete = reply->is_complete;
  return received_size;
}

}  // namespace

tgfs_file* tgfs_open(tgfs_session* session, const char* path, int flags) {
  return run_api_call<tgfs_file*>(nullptr, {session, path}, [&]() -> Result<tgfs_file*> {
    const std::string_view text = path;
    const tgfs::Duration timeout = tgfs::get_reply_timeout(text);
    const auto id = session->connection->send_request(protocol::OpenRequest{text, flags}, timeout);
    if (!id) return forward_error(id);
    auto* file = new tgfs_file{session->connection, *id, timeout,
                               text.starts_with("groups/") && text.ends_with("/select")};
    file->has_idempotent_writes = is_follow_path(text);
    file->is_read_only = (flags & O_ACCMODE) == O_RDONLY;
    file->has_deferred_work = !file->is_select_file && !text.ends_with("/ctl") && !file->is_read_only &&
                              (flags & (O_TRUNC | O_CREAT)) != 0;
    return file;
  });
}

ssize_t tgfs_read(tgfs_file* file, void* buffer, size_t size, uint64_t offset) {
  return run_api_call<ssize_t>(-1, {file, buffer}, [&] {
    return read_range(*file, offset, size, [&](size_t payload_size) {
      return std::span(static_cast<char*>(buffer), std::min(size, payload_size));
    });
  });
}

const char* tgfs_read_all(tgfs_file* file, size_t* size) {
  return run_api_call<const char*>(nullptr, {file}, [&]() -> Result<const char*> {
    tgfs::ReceiveBuffer& content = file->content;
    content.clear();
    const auto extend_content = [&](size_t payload_size) { return content.extend(payload_size); };
    Result<size_t> received_size;
    do {
      received_size = read_range(*file, content.get_bytes().view.size(), UINT64_MAX, extend_content);
      if (!received_size) return forward_error(received_size);
    } while (*received_size > 0);
    const std::string_view text = content.get_bytes().view;
    if (size != nullptr) *size = text.size();
    return text.data();
  });
}

ssize_t tgfs_write(tgfs_file* file, const void* data, size_t size, uint64_t offset) {
  return run_api_call<ssize_t>(-1, {file, size > 0 ? data : ""}, [&]() -> Result<ssize_t> {
    if (file->has_canceled_write) return make_canceled_write_error();
    const std::string_view bytes(static_cast<const char*>(data), size);
    if (file->is_select_file) file->timeout = std::max(file->timeout, tgfs::get_reply_timeout(bytes));
    // A long write to a single file takes several operations.
    const size_t part_count = size == 0 ? 1 : (size - 1) / tgfs::kMaxWriteBytes + 1;
    const auto reply = file->connection->send_request(protocol::WriteFileRequest{file->id, offset, bytes},
                                                      file->timeout, {}, part_count);
    file->has_unsent_write = !reply;
    file->has_written = true;
    file->has_deferred_work = file->is_select_file && bytes.find('\n') == std::string_view::npos;
    const bool is_canceled = !reply && file->connection->is_cancellation(reply.error());
    file->has_canceled_write = is_canceled && !file->has_idempotent_writes;
    if (!reply && (file->connection->is_closed() || is_canceled) &&
        (reply.error().code == ECONNRESET || reply.error().code == ETIMEDOUT)) {
      file->is_complete = false;
      return tgfs::make_error(reply.error().code, "{}; the outcome of the write is unknown for every member",
                              reply.error().message);
    }
    if (!reply) return forward_error(reply);
    file->is_complete = reply->is_complete;
    if (reply->error) return tl::unexpected(*reply->error);
    return size;
  });
}

bool tgfs_is_complete(const tgfs_file* file) { return file != nullptr && file->is_complete; }

int tgfs_discard(tgfs_file* file) {
  if (file != nullptr && !file->has_written) file->has_unsent_write = true;
  return tgfs_close(file);
}

int tgfs_close(tgfs_file* file) {
  if (file == nullptr) return 0;
  return run_api_call(-1, {}, [&]() -> Result<int> {
    const std::unique_ptr<tgfs_file> owner(file);
    const protocol::CloseRequest request{file->id, !file->has_unsent_write};
    // Such a close has no effect on the members, and no failure to report.
    if ((file->is_read_only || !request.should_finish) &&
        file->connection->defer_close(request, file->timeout))
      return 0;
    const auto reply = file->connection->send_request(request, file->timeout);
    // The end of a connection has closed its files already, without their deferred work.
    if (!reply && (reply.error().code != ENOTCONN || (file->has_deferred_work && !file->has_unsent_write)))
      return forward_error(reply);
    return 0;
  });
}
