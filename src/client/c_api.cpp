#include "client/c_api.h"

namespace tgfs {
namespace {

thread_local std::string last_error_message;

}  // namespace

void set_last_error(const Error& error) {
  last_error_message = error.message;
  errno = error.code;
}

char* duplicate_string(const std::string& text) {
  char* copy = ::strdup(text.c_str());
  if (copy == nullptr) throw std::bad_alloc();
  return copy;
}

}  // namespace tgfs

const char* tgfs_get_error_message() { return tgfs::last_error_message.c_str(); }

tgfs_session* tgfs_connect(const char* session_directory) {
  return tgfs::run_api_call<tgfs_session*>(nullptr, {}, [&] {
    return tgfs::Connection::open(session_directory != nullptr ? session_directory : "",
                                  /*should_reconnect=*/true)
        .map([](auto connection) { return new tgfs_session{std::move(connection)}; });
  });
}

void tgfs_disconnect(tgfs_session* session) {
  const tgfs::CancellationGuard guard;
  if (session != nullptr) session->connection->close();
  delete session;
}
