// What the implementation files of <tgfs/tgfs.h> share.
#pragma once

#include <pthread.h>
#include <tgfs/tgfs.h>

#include "client/connection.h"
#include "client/receive_buffer.h"
#include "runtime/client_protocol/remote_file.h"
#include "runtime/client_protocol/remote_name.h"

struct tgfs_session {
  std::shared_ptr<tgfs::Connection> connection;
  // The IDs of the channel's resources, by path. Only a task of the connection may use them.
  std::map<std::string, uint64_t> temporary_groups;
};

struct tgfs_file {
  ~tgfs_file();

  std::shared_ptr<tgfs::Connection> connection;
  // Only a task of the connection may call it, except for its state between calls.
  tgfs::client_protocol::RemoteFile::Pointer remote;
  tgfs::ReceiveBuffer content;  // Of tgfs_read_all.
};

namespace tgfs {

// Sets errno and this thread's error message.
void set_last_error(const Error& error);
// Returns the error of the C call that has just failed.
inline tl::unexpected<Error> get_last_error() {
  return tl::unexpected(Error{errno, tgfs_get_error_message()});
}

// No call is a cancellation point: the unwinding would leave a pending call with its caller's buffers.
class CancellationGuard {
 public:
  CancellationGuard() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationGuard(const CancellationGuard&) = delete;
  CancellationGuard& operator=(const CancellationGuard&) = delete;
  ~CancellationGuard() { ::pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

// The boundary of a C function. Returns the value of `function`, or `failure` with the last error set if it
// returns an error, throws, or one of the `required` pointers is null.
template <typename Value, typename Function>
Value run_api_call(Value failure, std::initializer_list<const void*> required, Function function) {
  const CancellationGuard guard;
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

// Also makes and removes a named group.
client_protocol::NameOutcome change_name(tgfs_session& session, const std::string& path,
                                         const NameChange& change);

// Returns a copy that the caller frees with free().
char* duplicate_string(const std::string& text);

}  // namespace tgfs
