#include "client/c_api.h"

#include "base/selectors/path.h"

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

Duration get_reply_timeout(std::string_view path) {
  return parse_path(path.substr(0, path.find_last_not_of(" \r\n") + 1)).value_or(Path{}).options.timeout +
         kReplyMargin;
}

}  // namespace tgfs

const char* tgfs_get_error_message() { return tgfs::last_error_message.c_str(); }

tgfs_session* tgfs_connect(const char* session_directory) {
  return tgfs::run_api_call<tgfs_session*>(nullptr, {}, [&] {
    return tgfs::Connection::open(session_directory != nullptr ? session_directory : "")
        .map([](auto connection) {
          connection->enable_cancellation();
          return new tgfs_session{std::move(connection)};
        });
  });
}

void tgfs_disconnect(tgfs_session* session) {
  if (session != nullptr) session->connection->close();
  delete session;
}
