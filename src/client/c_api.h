// What the implementation files of <tgfs/tgfs.h> share.
#pragma once

#include <tgfs/tgfs.h>

#include "client/connection.h"
#include "client/receive_buffer.h"

struct tgfs_session {
  std::shared_ptr<tgfs::Connection> connection;
};

struct tgfs_file {
  std::shared_ptr<tgfs::Connection> connection;
  tgfs::client_protocol::FileId id = 0;
  tgfs::Duration timeout{};
  bool is_select_file = false;  // Its timeout is that of the selection written to it.
  bool is_read_only = false;
  bool is_complete = true;
  bool has_written = false;
  bool has_unsent_write = false;
  bool has_idempotent_writes = false;  // A canceled one leaves the file usable, with its pinned logs.
  bool has_canceled_write = false;
  bool has_deferred_work = false;  // The close applies O_TRUNC, O_CREAT or an unterminated `select` line.
  tgfs::ReceiveBuffer content;     // Of tgfs_read_all.
};

namespace tgfs {

// Sets errno and this thread's error message.
void set_last_error(const Error& error);
// Returns the error of the C call that has just failed.
inline tl::unexpected<Error> get_last_error() {
  return tl::unexpected(Error{errno, tgfs_get_error_message()});
}

// The boundary of a C function. Returns the value of `function`, or `failure` with the last error set if it
// returns an error, throws, or one of the `required` pointers is null.
template <typename Value, typename Function>
Value run_api_call(Value failure, std::initializer_list<const void*> required, Function function) {
  try {
    const bool has_null = std::find(required.begin(), required.end(), nullptr) != required.end();
    const Result<Value> result =
        has_null ? make_error(EINVAL, "a required pointer argument is NULL") : Result<Value>(function());
    if (result) return *result;
    set_last_error(result.error());
  } catch (const std::bad_alloc&) {
    set_last_error({ENOMEM, "out of memory"});
  }
  return failure;
}

// Maps success to 0.
template <typename Value>
Result<int> make_return_code(const Result<Value>& result) {
  if (!result) return forward_error(result);
  return 0;
}

// Returns a copy that the caller frees with free().
char* duplicate_string(const std::string& text);

// Returns how long a client awaits the front end's reply for `path`.
Duration get_reply_timeout(std::string_view path);

}  // namespace tgfs
