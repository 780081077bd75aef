#include "tgfs/remote/gateway.h"

#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "base/common/parsing.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::remote {
namespace {

// Frees the link of a host that is gone. The tunnel's streams stay.
constexpr Duration kLinkSilenceTimeout = std::chrono::seconds(30);

}  // namespace

Gateway::Gateway(EventLoop& loop, GatewayConfig config)
    : loop_(loop), config_(std::move(config)), timer_(loop.create_timer([this] { send_heartbeats(); })) {
  timer_->set_expiry(start_time_ + kLinkHeartbeatInterval);
}

void Gateway::add_link(Transport transport) {
  LinkEntry& entry = links_.emplace_back();
  const auto send_pending_messages = [this, &entry] {
    if (entry.tunnel_id != 0) tunnels_.at(entry.tunnel_id).streams->send_pending_messages();
  };
  entry.link = std::make_unique<Link>(
      loop_, std::move(transport),
      Link::Handlers{[this, &entry](const LinkMessage& message) { handle_message(entry, message); },
                     send_pending_messages, [this, &entry](const Error& /*cause*/) { remove_link(entry); }});
  if (end_if_invalid()) return;
  if (links_.size() <= config_.max_stream_count)
    return entry.link->send_message(GatewayStatus{id_, Clock::now().time_since_epoch()});
  entry.link->send_message(
      Shutdown{{EBUSY, fmt::format("a credential has at most {} connections", config_.max_stream_count)}});
  remove_link(entry);
}

void Gateway::handle_message(LinkEntry& entry, const LinkMessage& message) {
  if (end_if_invalid()) return;
  if (std::holds_alternative<Shutdown>(message)) return remove_tunnel(entry);
  if (entry.tunnel_id == 0) {
    const auto* status = std::get_if<TunnelStatus>(&message);
    return status != nullptr && status->tunnel_id != 0 ? attach_tunnel(entry, *status) : remove_link(entry);
  }
  TunnelEntry& tunnel = tunnels_.at(entry.tunnel_id);
  tunnel.contact_time = Clock::now();
  if (const auto* data = std::get_if<StreamData>(&message);
      data != nullptr && data->stream > tunnel.last_stream_id) {
    const Status status = start_stream(entry.tunnel_id, tunnel.last_stream_id = data->stream);
    if (!status && status.error().code == ECONNREFUSED) {
      entry.link->send_message(Shutdown{status.error()});
      return remove_tunnel(entry);
    }
    // The other streams stay. The StreamSet lacks this one, and so resets it.
    if (!status) {
      const std::string refusal = encode_refusal(client_protocol::kNoCall, status.error());
      entry.link->send_message(StreamData{.stream = data->stream, .bytes = refusal});
    }
  }
  if (!tunnel.streams->handle_message(message)) remove_link(entry);
}

void Gateway::attach_tunnel(LinkEntry& entry, const TunnelStatus& status) {
  if (const auto old = std::ranges::find(links_, status.tunnel_id, &LinkEntry::tunnel_id);
      old != links_.end())
    remove_link(*old);
  if (!tunnels_.contains(status.tunnel_id)) {
    std::ignore = make_room(0);  // Each remaining tunnel has a link, so their number is limited.
    tunnels_[status.tunnel_id] = {
        std::make_unique<StreamSet>(loop_, kResponseWindowBytes, kRequestWindowBytes),
        status.last_started_stream, std::make_shared<TunnelClients>(config_.socket_path)};
  }
  TunnelEntry& tunnel = tunnels_.at(entry.tunnel_id = status.tunnel_id);
  tunnel.contact_time = Clock::now();
  tunnel.streams->set_link(entry.link.get());
}

Status Gateway::start_stream(uint64_t tunnel_id, StreamId id) {
  if (Status status = make_room(tunnel_id); !status) return status;
  Result<FileDescriptor> socket = client_protocol::connect_to_socket(config_.socket_path);
  if (!socket && (socket.error().code == ENOENT || socket.error().code == ECONNREFUSED))
    return make_error(ECONNREFUSED, "the session has ended");
  if (!socket) return forward_error(socket);
  tunnels_.at(tunnel_id).streams->add_stream(
      id, std::move(*socket),
      create_client_proxy(config_.create_policy([this] { return evict_tunnel(); }),
                          tunnels_.at(tunnel_id).clients));
  return {};
}

Status Gateway::make_room(uint64_t kept_tunnel_id) {
  do {
    size_t stream_count = 0;
    for (const auto& [id, tunnel] : tunnels_)
      stream_count += std::max<size_t>(tunnel.streams->size(), id == kept_tunnel_id ? 0 : 1);
    if (stream_count < config_.max_stream_count) return {};
  } while (evict_tunnel());
  return make_error(EBUSY, "a credential has at most {} connections", config_.max_stream_count);
}

bool Gateway::evict_tunnel() {
  auto oldest = tunnels_.end();
  for (auto item = tunnels_.begin(); item != tunnels_.end(); ++item) {
    if (std::ranges::count(links_, item->first, &LinkEntry::tunnel_id) == 0 &&
        (oldest == tunnels_.end() || item->second.contact_time < oldest->second.contact_time))
      oldest = item;
  }
  if (oldest == tunnels_.end()) return false;
  tunnels_.erase(oldest);
  return true;
}

void Gateway::remove_link(const LinkEntry& entry) {
  if (const auto tunnel = tunnels_.find(entry.tunnel_id); tunnel != tunnels_.end())
    tunnel->second.streams->set_link(nullptr);
  links_.remove_if([&entry](const LinkEntry& other) { return &other == &entry; });
}

void Gateway::remove_tunnel(LinkEntry& entry) {
  if (const auto tunnel = tunnels_.extract(entry.tunnel_id)) tunnel.mapped().clients->release_all_clients();
  remove_link(entry);
  if (config_.ends_with_last_tunnel && tunnels_.empty() && links_.empty()) loop_.stop();
}

bool Gateway::end_if_invalid() {
  const Status status = config_.check_validity();
  if (status) return false;
  tunnels_.clear();
  for (const LinkEntry& entry : links_) entry.link->send_message(Shutdown{status.error()});
  links_.clear();
  loop_.stop();
  return true;
}

void Gateway::send_heartbeats() {
  if (end_if_invalid()) return;
  const TimePoint now = Clock::now();
  for (auto entry = links_.begin(); entry != links_.end();) {
    Link& link = *entry->link;
    if (!link.is_congested()) link.send_message(GatewayStatus{id_, now.time_since_epoch()});
    if (const LinkEntry& current = *entry++; link.get_silence() > kLinkSilenceTimeout) remove_link(current);
  }
  std::erase_if(tunnels_, [&](const auto& item) {
    return now - item.second.contact_time > kReconnectTimeout &&
           std::ranges::count(links_, item.first, &LinkEntry::tunnel_id) == 0;
  });
  // The first link may still be connecting.
  if (config_.ends_with_last_tunnel && tunnels_.empty() && links_.empty() &&
      now - start_time_ >= 4 * kLinkHeartbeatInterval)
    loop_.stop();
  timer_->set_expiry(now + kLinkHeartbeatInterval);
}

Result<std::string> create_gateway_directory(const SessionDirectory& session) {
  std::string path = session.get_gateway_directory();
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return make_system_error("cannot create " + path);
  return path;
}

void detach_process(std::initializer_list<int> kept_descriptors) {
  std::signal(SIGPIPE, SIG_IGN);
  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC));
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error))
    descriptors.push_back(static_cast<int>(parse_leading_number(entry.path().filename().native())));
  for (const int descriptor : descriptors) {
    if (descriptor == null_device.get() || std::ranges::count(kept_descriptors, descriptor) > 0) continue;
    descriptor <= STDERR_FILENO ? ::dup2(null_device.get(), descriptor) : ::close(descriptor);
  }
  std::ignore = ::chdir("/");
}

}  // namespace tgfs::remote
