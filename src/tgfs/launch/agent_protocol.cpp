#include "tgfs/launch/agent_protocol.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

namespace tgfs {
namespace {

constexpr std::string_view kGreetingPrefix = "tgfs-agent version ";
constexpr std::string_view kKeyPrefix = " key ";
constexpr std::string_view kRequestPrefix = "tgfs-agent " TGFS_VERSION " request ";
constexpr std::string_view kReportPrefix = "tgfs-agent " TGFS_VERSION " report ";
constexpr std::string_view kRelaysPrefix = "tgfs-agent " TGFS_VERSION " relays ";

constexpr Duration kReplyMargin = std::chrono::milliseconds(300);

std::optional<std::string> find_payload(const std::string& line, std::string_view prefix) {
  const size_t position = line.find(prefix);
  if (position == std::string::npos) return std::nullopt;
  return line.substr(position + prefix.size());
}

template <typename Message>
std::string format_message(std::string_view prefix, const Message& message) {
  return fmt::format("{}{}\n", prefix, absl::Base64Escape(encode_value(message)));
}

template <typename Message>
std::optional<Message> parse_message(std::string_view prefix, const std::string& line) {
  const std::optional<std::string> payload = find_payload(line, prefix);
  std::string bytes;
  if (!payload || !absl::Base64Unescape(*payload, &bytes)) return std::nullopt;
  Result<Message> message = decode_value<Message>(bytes);
  if (!message) return std::nullopt;
  return std::move(*message);
}

}  // namespace

Duration get_delegate_timeout(TimePoint deadline) {
  return std::max(deadline - Clock::now() - kReplyMargin, kReplyMargin);
}

Duration get_relay_start_timeout(const AgentRequest& request) {
  return std::min<Duration>(request.timeout / 10, std::chrono::seconds(2));
}

Status mask_session_key(AgentRequest& request, const PublicKey& agent_key) {
  const Result<KeyPair> pair = generate_key_pair();
  if (!pair) return forward_error(pair);
  request.launcher_key = format_key(pair->public_key);
  return parse_key(request.key_text)
      .and_then([&](const SessionKey& key) { return apply_key_mask(key, *pair, agent_key); })
      .map([&](const SessionKey& key) { request.masked_key = format_key(key); });
}

Status unmask_session_key(AgentRequest& request, const KeyPair& agent_pair) {
  const Result<PublicKey> launcher_key = parse_key(request.launcher_key);
  if (!launcher_key) return forward_error(launcher_key);
  return parse_key(request.masked_key)
      .and_then([&](const SessionKey& key) { return apply_key_mask(key, agent_pair, *launcher_key); })
      .map([&](const SessionKey& key) { request.key_text = format_key(key); });
}

Result<std::string> apply_one_time_mask(const std::string& key, const std::string& mask) {
  return parse_key(key).and_then([&](SessionKey bytes) {
    return parse_key(mask).map([&](const SessionKey& mask_bytes) {
      std::ranges::transform(bytes, mask_bytes, bytes.begin(), std::bit_xor<>());
      return format_key(bytes);
    });
  });
}

std::string format_greeting(const PublicKey& key) {
  return fmt::format("{}{}{}{}", kGreetingPrefix, TGFS_VERSION, kKeyPrefix, format_key(key));
}

std::string format_request(const AgentRequest& request) { return format_message(kRequestPrefix, request); }
std::string format_report(const HostReport& report) { return format_message(kReportPrefix, report); }
std::string format_relays(const std::vector<std::string>& addresses) {
  return format_message(kRelaysPrefix, addresses);
}

std::optional<Status> parse_greeting(const std::string& line) {
  std::optional<std::string> version = find_payload(line, kGreetingPrefix);
  if (!version) return std::nullopt;
  version = version->substr(0, version->find(kKeyPrefix));
  if (*version == TGFS_VERSION) return Status{};
  return make_error(EPROTONOSUPPORT,
                    "has tgfs {}, but the front end has {}; install the same version there, or give its path "
                    "with --remote-tgfs",
                    *version, TGFS_VERSION);
}

std::optional<PublicKey> parse_greeting_key(const std::string& line) {
  const Result<PublicKey> key = parse_key(find_payload(line, kKeyPrefix).value_or(""));
  return key ? std::optional(*key) : std::nullopt;
}

std::optional<AgentRequest> parse_request(const std::string& line) {
  return parse_message<AgentRequest>(kRequestPrefix, line);
}

std::optional<HostReport> parse_report(const std::string& line) {
  return parse_message<HostReport>(kReportPrefix, line);
}

std::optional<std::vector<std::string>> parse_relays(const std::string& line) {
  return parse_message<std::vector<std::string>>(kRelaysPrefix, line);
}

std::string explain_launcher_output(const std::string& output, const RemoteSettings& remote) {
  if (remote.tgfs_path.empty() && absl::StrContains(output, "executable file")) {
    return output + "; without a shell, tgfs must be in the image or a volume, and --remote-tgfs its path";
  }
  if (!remote.tgfs_path.empty() && absl::StrContains(output, remote.tgfs_path)) {
    return output +
           "; install tgfs at that path on every host, give its path there with --remote-tgfs, or use "
           "--copy-programs";
  }
  if (remote.has_launcher_of(Scheduler::kFlux) && absl::StrContains(output, "Access denied"))
    return output + " (in another user's instance, `flux exec --jobid` needs Flux 0.84; use --launcher ssh)";
  if (absl::StrContains(output, "Permission denied (") ||
      absl::StrContains(output, "Host key verification")) {
    return output + " (ssh must log in without a prompt; pass options with --ssh-command)";
  }
  return output;
}

}  // namespace tgfs
