#include "tgfs/remote/client_proxy.h"

#include "runtime/client_protocol/channel.h"
#include "runtime/client_protocol/unix_socket.h"

namespace tgfs::remote {
namespace {

namespace protocol = client_protocol;

// Returns nothing if `bytes` are too few.
template <typename Header>
std::optional<Header> read_header(std::string_view bytes) {
  Header header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

// The times of a guest can have any value.
TimePoint convert_start_time(TimePoint client_time, Duration clock_offset) {
  const TimePoint now = Clock::now();
  Duration::rep time = 0;
  if (__builtin_add_overflow(client_time.time_since_epoch().count(), clock_offset.count(), &time)) return now;
  return std::clamp(TimePoint(Duration(time)), now - protocol::kNoTimeout, now);
}

void remove_host_references(protocol::Request& request) {
  if (auto* hello = std::get_if<protocol::HelloRequest>(&request)) hello->clock_id = protocol::get_clock_id();
  if (auto* read = std::get_if<protocol::ReadRequest>(&request)) read->accepts_shared_payload = false;
  if (auto* open = std::get_if<protocol::OpenRequest>(&request)) open->is_remote = true;
}

class ClientProxy final : public StreamFilter {
 public:
  ClientProxy(std::unique_ptr<RequestPolicy> policy, std::shared_ptr<TunnelClients> clients)
      : policy_(std::move(policy)), clients_(std::move(clients)) {}

  void handle_peer_end() override { clients_->release_client(client_key_); }

  Status filter_requests(std::string_view bytes, Duration clock_offset, std::string& to_front_end,
                         std::string& to_client) override {
    if (policy_ && !std::exchange(has_input_, true)) {
      to_front_end += protocol::encode_frame(
          protocol::RequestHeader{},
          protocol::Request(protocol::UseCredentialRequest{policy_->get_credential_id()}));
    }
    std::string_view rest = requests_.append(bytes);
    while (const auto header = read_header<protocol::RequestHeader>(rest = skip_refused_body(rest))) {
      if (header->version != protocol::kVersion) {
        to_client +=
            protocol::encode_frame(protocol::ResponseHeader{}, std::monostate{});  // Has the version.
        return make_error(EPROTONOSUPPORT, "the client has protocol version {}", header->version);
      }
      const uint64_t max_size = policy_ ? policy_->get_max_request_bytes() : protocol::kMaxRequestBytes;
      if (header->body_size > max_size) {
        refuse_request(header->call,
                       {EFBIG, fmt::format("a request of this client takes at most {} bytes, got {}",
                                           max_size, header->body_size)});
        rest.remove_prefix(sizeof *header);
        refused_body_size_ = header->body_size;
        continue;
      }
      if (rest.size() < sizeof *header + header->body_size) break;
      forward_request(*header, rest.substr(sizeof *header, header->body_size), clock_offset, to_front_end);
      rest.remove_prefix(sizeof *header + header->body_size);
    }
    if (rest.size() < requests_.size()) requests_ = std::string(rest);
    append_refusals(to_client);
    return {};
  }

  Status filter_responses(std::string_view bytes, std::string& to_client) override {
    std::string_view rest = responses_.append(bytes);
    while (true) {
      const std::string_view payload = rest.substr(0, missing_payload_size_);
      to_client += payload;
      rest.remove_prefix(payload.size());
      missing_payload_size_ -= payload.size();
      append_refusals(to_client);
      if (protocol::read_version(rest) != protocol::kVersion) {
        to_client += rest;
        return make_error(EPROTONOSUPPORT, "the front end has another protocol version");
      }
      auto header = read_header<protocol::ResponseHeader>(rest);
      if (!header || rest.size() < sizeof *header + header->body_size) break;
      Result<std::string> body = std::string(rest.substr(sizeof *header, header->body_size));
      rest.remove_prefix(sizeof *header + header->body_size);
      if (policy_ && !body->empty()) body = policy_->filter_response(header->call, std::move(*body));
      if (!body) return forward_error(body);
      header->body_size = body->size();
      to_client.append(reinterpret_cast<const char*>(&*header), sizeof *header).append(*body);
      missing_payload_size_ = header->payload_size;
    }
    responses_.erase(0, responses_.size() - rest.size());
    return {};
  }

 private:
  void forward_request(protocol::RequestHeader header, std::string_view body, Duration clock_offset,
                       std::string& to_front_end) {
    Result<protocol::Request> request = decode_value<protocol::Request>(body);
    if (request && policy_) request = policy_->admit_request(header.call, *request);
    if (!request) return refuse_request(header.call, request.error());
    remove_host_references(*request);
    if (auto* hello = std::get_if<protocol::HelloRequest>(&*request)) {
      if (policy_) hello->client_key = 0;  // A policy counts the files of its own stream.
      hello->has_gateway = true;
      if (hello->client_key != 0) clients_->add_client(client_key_ = hello->client_key, header.call);
    }
    if (header.has_server_time == 0) header.start_time = convert_start_time(header.start_time, clock_offset);
    header.timeout = std::clamp(header.timeout, Duration(), protocol::kNoTimeout);
    to_front_end += protocol::encode_frame(header, *request);
  }

  void refuse_request(protocol::CallId call, const Error& error) {
    if (call != protocol::kNoCall) refusals_ += encode_refusal(call, error);
  }

  std::string_view skip_refused_body(std::string_view bytes) {
    const size_t size = std::min<uint64_t>(bytes.size(), refused_body_size_);
    refused_body_size_ -= size;
    return bytes.substr(size);
  }

  // A refusal must not interrupt a payload.
  void append_refusals(std::string& to_client) {
    if (missing_payload_size_ == 0) to_client += std::exchange(refusals_, {});
  }

  std::unique_ptr<RequestPolicy> policy_;
  std::shared_ptr<TunnelClients> clients_;
  uint64_t client_key_ = 0;
  std::string requests_;   // The start of the next one.
  std::string responses_;  // The same.
  std::string refusals_;
  uint64_t missing_payload_size_ = 0;
  uint64_t refused_body_size_ = 0;  // What is still to come.
  bool has_input_ = false;
};

}  // namespace

// The client's own connection may be full, or may have ended with an earlier front end.
void TunnelClients::release_client(uint64_t key) {
  const auto client = hello_calls_.extract(key);
  if (client.empty()) return;
  const Result<FileDescriptor> socket = protocol::connect_to_socket(socket_path_);
  if (!socket) return;
  // The last request of a closed connection does not run, so a byte follows it.
  const std::string bytes =
      protocol::encode_frame(protocol::RequestHeader{},
                             protocol::Request(protocol::ReleaseClientRequest{key, client.mapped()})) +
      '\0';
  ::send(socket->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void TunnelClients::release_all_clients() {
  while (!hello_calls_.empty()) release_client(hello_calls_.begin()->first);
}

std::unique_ptr<StreamFilter> create_client_proxy(std::unique_ptr<RequestPolicy> policy,
                                                  std::shared_ptr<TunnelClients> clients) {
  return std::make_unique<ClientProxy>(std::move(policy), std::move(clients));
}

std::string encode_refusal(protocol::CallId call, const Error& error) {
  return protocol::encode_frame(protocol::ResponseHeader{.call = call},
                                protocol::ReplyBody<protocol::EmptyReply>(error));
}

}  // namespace tgfs::remote
