// The messages between a launcher and `tgfs agent`, which it runs once on each host.
//
// The agent prints a greeting with its version and a public key, reads one request from standard input, and
// prints a report for each host. No user's text and no key is on the remote command line. Each message is one
// line with a prefix, because login scripts write to the same stream.
//
// Under srun, all agents start at once. Those with a relay print its address, and each agent reads a list of
// such addresses before it starts its node server. Greetings and input have an HMAC (step_secret.h).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/common/stop_policy.h"
#include "runtime/transport/key_grant.h"
#include "tgfs/launch/host_list.h"
#include "tgfs/launch/launch_plan.h"

namespace tgfs {

enum class FrontEndAction : uint8_t {
  kStart,     // Unless the session's front end runs in the directory.
  kContinue,  // The same, but only with the directory's roster.
  // Reports the key and the record of a session whose other directory is the one that `record` names, unless
  // a front end answers from there. The request's key is only a mask for that key. If `record` has an origin,
  // reports the live front end of that origin instead.
  kQuery,
};

struct FrontEndRequest {
  FrontEndAction action = FrontEndAction::kStart;  // Without AgentRequest::should_stop.
  std::vector<std::string> arguments;              // Of `tgfsd`, without the session directory and the mount.
  std::string directory;                           // As in RemoteFrontEnd.
  std::string host_name;  // If set, the agent's host must have it. That name may resolve to another host.
  std::string
      record;  // The launch record for the directory, if any. With `should_stop`, all that stays there.

  TGFS_FIELDS(action, arguments, directory, host_name, record)
};

struct AgentRequest {
  bool should_stop = false;                            // Ends the session's daemons instead of starting them.
  StopPolicy stop_policy = StopPolicy::kLeaveStopped;  // With `should_stop`.
  std::string session_tag;                             // The session's ID.
  std::string previous_session_tag;                    // As LaunchRecord::previous_session_id.
  std::string fingerprint;                             // With `should_stop`, of compute_session_fingerprint.
  std::string key_text;      // Never sent, because a launcher may record its streams.
  std::string launcher_key;  // The public key for `masked_key`, or under srun for fetch_session_key.
  std::string masked_key;    // Empty under srun, which sends each request to every host.
  std::string join_address;
  std::vector<std::string> node_arguments;  // Empty to start only relays.
  std::vector<std::string> relay_arguments;
  RemoteSettings remote;
  uint32_t fan_out = 0;
  Duration timeout{};
  std::string host;          // The agent's own host. Empty under srun, which tells each task its node.
  HostList delegated_hosts;  // The hosts that the agent logs in to.
  HostList relay_hosts;
  std::optional<FrontEndRequest> front_end;  // If set, the request is only about a front end.

  bool is_for_srun() const { return !launcher_key.empty() && masked_key.empty(); }

  TGFS_FIELDS(should_stop, stop_policy, session_tag, previous_session_tag, fingerprint, launcher_key,
              masked_key, join_address, node_arguments, relay_arguments, remote, fan_out, timeout, host,
              delegated_hosts, relay_hosts, front_end)
};

struct HostReport {
  std::string host;
  std::string error;         // Empty on success.
  bool was_reached = false;  // An agent ran on the host.
  bool has_relay = false;
  std::string warning;
  std::string host_id;  // Equal for two names of one host. Empty unless a node server started.
  std::vector<std::string> unresolved_paths;  // As in ShutdownReport.
  RemoteFrontEnd front_end;
  // Of a front end's `error`: ESHUTDOWN if `tgfs down` has run in its directory, ENODATA without a roster,
  // EALREADY if another front end has the origin of the request's record.
  uint32_t error_code = 0;
  // For FrontEndAction::kQuery. Empty without such a session.
  std::string record;
  std::string masked_key;

  TGFS_FIELDS(host, error, was_reached, has_relay, warning, host_id, unresolved_paths, front_end, error_code,
              record, masked_key)
};

// An agent prints this line while it waits for its delegated hosts.
inline constexpr std::string_view kAgentHeartbeat = "tgfs-agent heartbeat";

using ReportHandler = std::function<void(const HostReport&)>;

// Returns the timeout for a delegate whose answer must arrive before `deadline`.
Duration get_delegate_timeout(TimePoint deadline);

// Returns the time after which daemons start without the relay through which they would join.
Duration get_relay_start_timeout(const AgentRequest& request);

// The first sets `launcher_key` and `masked_key` from `key_text`, and the second reverses that.
Status mask_session_key(AgentRequest& request, const PublicKey& agent_key);
Status unmask_session_key(AgentRequest& request, const KeyPair& agent_pair);
// Returns the text of the exclusive or of `key` and `mask`, which are in their text form.
Result<std::string> apply_one_time_mask(const std::string& key, const std::string& mask);

std::string format_greeting(const PublicKey& key);
std::string format_request(const AgentRequest& request);
std::string format_report(const HostReport& report);
std::string format_relays(const std::vector<std::string>& addresses);

// Each returns nothing for a line of another kind. A greeting from another version of tgfs is an error.
std::optional<Status> parse_greeting(const std::string& line);
std::optional<PublicKey> parse_greeting_key(const std::string& line);
std::optional<AgentRequest> parse_request(const std::string& line);
std::optional<HostReport> parse_report(const std::string& line);
std::optional<std::vector<std::string>> parse_relays(const std::string& line);

// Adds the remedy to a known message of a launcher or the remote shell.
std::string explain_launcher_output(const std::string& output, const RemoteSettings& remote);

}  // namespace tgfs
