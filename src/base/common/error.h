// Error values. Invalid input and failed I/O are returned, not thrown.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace tgfs {

struct Error {
  int code = 0;         // An errno value.
  std::string message;  // Names the cause, with the parameter and its value.

  auto operator<=>(const Error&) const = default;
};

template <typename Value>
using Result = tl::expected<Value, Error>;
using Status = Result<void>;

template <typename... Arguments>
tl::unexpected<Error> make_error(int code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns the current errno with the message "<context>: <strerror>".
tl::unexpected<Error> make_system_error(std::string_view context);

// Returns the EAGAIN of a failure to start a `task_kind`: "process" or "thread".
inline tl::unexpected<Error> make_pid_limit_error(std::string_view task_kind) {
  return make_error(
      EAGAIN, "cannot start a {}: the host has reached kernel.pid_max, or the user `ulimit -u` or pids.max",
      task_kind);
}

// Returns the error of the failed `result`, for a function with another result type.
template <typename Value>
tl::unexpected<Error> forward_error(const Result<Value>& result) {
  return tl::unexpected(result.error());
}

// Returns the symbolic name of an errno value, such as "ESRCH".
std::string_view get_error_name(int code);

}  // namespace tgfs
