#include "client/connection.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "runtime/session/session_directory.h"
#include "runtime/session_connector/session_connector.h"

namespace tgfs {

Result<std::shared_ptr<Connection>> Connection::open(const std::string& session_directory,
                                                     bool should_reconnect) {
  const Result<client_protocol::Channel::Connector> connect = create_session_connector(session_directory);
  Result<FileDescriptor> socket = connect ? (*connect)() : forward_error(connect);
  if (!socket) return forward_error(socket);
  FileDescriptor wakeup(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup) return make_system_error("eventfd");
  auto connection = std::make_shared<Connection>(
      std::move(*socket), should_reconnect ? *connect : client_protocol::Channel::Connector(),
      std::move(wakeup));
  if (has_remote_front_end(resolve_session_path(session_directory))) connection->channel_.mark_as_remote();
  return connection;
}

Connection::Connection(FileDescriptor socket, client_protocol::Channel::Connector reconnect,
                       FileDescriptor wakeup)
    : channel_(std::move(socket), std::move(reconnect), /*is_mount=*/false), wakeup_(std::move(wakeup)) {
  const auto wake_poller = [this] {
    if (has_poller_) ::eventfd_write(wakeup_.get(), 1);
  };
  channel_.set_observers(wake_poller, wake_poller);
}

void Connection::run_until(const std::function<void()>& start, const std::function<bool()>& is_done,
                           TimePoint deadline) {
  std::unique_lock lock(mutex_);
  try {
    start();
    while (!is_done() && Clock::now() < deadline) {
      if (has_poller_) {
        has_advanced_.wait(lock);
      } else {
        poll_channel(lock, deadline);
      }
    }
  } catch (const std::bad_alloc&) {
    channel_.close({ENOMEM, "out of memory"});  // A pending call would write to its caller's buffer.
    throw;
  }
}

void Connection::poll_channel(std::unique_lock<std::mutex>& lock, TimePoint deadline) {
  const auto events = static_cast<short>(POLLIN | (channel_.has_output() ? POLLOUT : 0));
  std::array<pollfd, 2> requests{{{channel_.get_descriptor(), events}, {wakeup_.get(), POLLIN}}};
  const Duration remaining = std::min(deadline, channel_.get_wakeup()) - Clock::now();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp<Duration>(remaining, Duration(), std::chrono::hours(1)));
  has_poller_ = true;
  lock.unlock();
  ::poll(requests.data(), requests.size(), static_cast<int>(timeout.count()));
  lock.lock();
  has_poller_ = false;
  has_advanced_.notify_all();
  if (eventfd_t count = 0; requests[1].revents != 0) ::eventfd_read(wakeup_.get(), &count);
  channel_.advance();
}

void Connection::run_task(const std::function<void(client_protocol::Channel&)>& task) {
  const std::scoped_lock lock(mutex_);
  // A successor of the front end releases a file at once only if it has restored it.
  if (!has_poller_ && ::getpid() == owner_pid_) channel_.advance();
  task(channel_);
  has_advanced_.notify_all();
}

Status Connection::wait_until_closed(Duration timeout) {
  run_until([] {}, [this] { return channel_.is_closed(); }, Clock::now() + timeout);
  const std::scoped_lock lock(mutex_);
  if (channel_.is_closed()) return {};
  return make_error(ETIMEDOUT, "the front end did not exit within {}", format_duration(timeout));
}

// A forked child has a copy of the socket, which must neither keep the connection nor end it.
void Connection::close() {
  run_task([this](client_protocol::Channel& channel) {
    if (!channel.is_closed() && ::getpid() == owner_pid_) ::shutdown(channel.get_descriptor(), SHUT_RDWR);
    channel.close({ENOTCONN, "the connection to the front end is closed"});
  });
}

}  // namespace tgfs
