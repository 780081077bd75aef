#include "tgfsd/settings.h"

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/common/host_name.h"
#include "filter/plugin/plugin_directory.h"
#include "runtime/session/dead_mount.h"
#include "runtime/session/host_logs.h"
#include "runtime/transport/host_address.h"
#include "runtime/transport/key_grant.h"
#include "tgfsd/allocator.h"

namespace tgfs {
namespace {

std::string choose_name(const DaemonOptions& options) {
  if (!options.name.empty()) return options.name;
  if (options.mode == DaemonMode::kFrontEnd) return "front_end";
  if (options.mode == DaemonMode::kSimulation) return "simulation";
  return (options.mode == DaemonMode::kRelay ? "relay-" : "") + get_host_name();
}

// Each step fills its part of the settings, and may use the parts before it.
class SettingsLoader {
 public:
  SettingsLoader(const DaemonOptions& options, Startup& startup) : options_(options), startup_(startup) {
    settings_.config.identity = {.name = choose_name(options),
                                 .role = is_front_end() ? Role::kFrontEnd : Role::kNode,
                                 .host = get_host_name(),
                                 .preferred_parent = options.preferred_parent};
    if (options.mode == DaemonMode::kRelay) settings_.config.identity.role = Role::kRelay;
    settings_.config.timing.hedge_delay = options.hedge_delay;
    // A healthy relay must report progress at least twice within the hedge delay.
    settings_.config.timing.progress_interval =
        std::min(Timing{}.progress_interval, options.hedge_delay * 2 / 5);
    settings_.config.timing.orphan_timeout = options.orphan_timeout;
    settings_.memory_budget_bytes = uint64_t{options.memory_budget_mib} << 20;
    settings_.config.timing.relayed_join_timeout =
        std::min(Timing{}.relayed_join_timeout, options.join_timeout / 4);
    settings_.join_timeout = options.join_timeout;
  }

  Result<DaemonSettings> load() {
    for (const auto step : {&SettingsLoader::find_plugin_directory, &SettingsLoader::open_session,
                            &SettingsLoader::find_join_address, &SettingsLoader::find_join_relay,
                            &SettingsLoader::find_listen_address, &SettingsLoader::create_tls_context,
                            &SettingsLoader::open_log}) {
      if (const Status status = (this->*step)(); !status) return forward_error(status);
    }
    return std::move(settings_);
  }

 private:
  bool is_front_end() const { return options_.mode == DaemonMode::kFrontEnd; }

  Status find_plugin_directory() {
    if (options_.plugin_directory.empty()) return {};
    std::error_code error;
    settings_.config.plugins =
        create_plugin_directory(std::filesystem::absolute(options_.plugin_directory, error));
    // Another host may lack the directory: its members then fail only the reads that name a plug-in.
    if (is_front_end() && !std::filesystem::is_directory(options_.plugin_directory, error) && !error) {
      error = std::make_error_code(std::errc::not_a_directory);
    }
    if (!error) return is_front_end() ? check_plugin_names(options_.plugin_directory) : Status();
    return make_error(error.value(), "--plugin-directory {}: {}", options_.plugin_directory, error.message());
  }

  Status open_session() {
    if (!options_.join_address.empty()) return {};
    auto session =
        (is_front_end() ? SessionDirectory::create : SessionDirectory::open)(options_.session_directory);
    if (!session) return forward_error(session);
    settings_.session = std::move(*session);
    if (!is_front_end()) return {};
    // The lock comes first, because the check would block on the mount of a paused front end.
    return settings_.session->acquire_lock().and_then([this](auto lock) {
      settings_.session_lock = std::move(lock);
      return check_mount_point(options_.mount_point, settings_.session->get_path());
    });
  }

  Status find_join_address() {
    const auto text =
        settings_.session ? settings_.session->load_state(SavedState::kAddress) : options_.join_address;
    if (!text) return forward_error(text);
    if (text->empty()) {
      if (is_front_end()) return {};
      return make_error(ENOENT, "session {} has no front end; start one, or give --join and --key-file",
                        settings_.session->get_path());
    }
    const auto address = resolve_address(*text);
    if (!address) return forward_error(address);
    if (address->get_port() == 0) return make_error(EINVAL, "--join must be HOST:PORT, got '{}'", *text);
    join_address_ = *address;
    settings_.config.join_address = address->to_string();
    return {};
  }

  Status find_join_relay() {
    if (options_.join_relay.empty()) return {};
    const auto address = resolve_address(options_.join_relay);
    if (!address) return forward_error(address);
    if (address->get_port() == 0)
      return make_error(EINVAL, "--join-relay must be HOST:PORT, got '{}'", options_.join_relay);
    settings_.config.join_relay_address = address->to_string();
    return {};
  }

  Result<SocketAddress> choose_listen_address() const {
    if (!options_.listen_address.empty()) return resolve_address(options_.listen_address);
    if (!is_front_end()) return find_source_address(*join_address_);
    return join_address_ ? *join_address_ : SocketAddress::parse("127.0.0.1");
  }

  Status find_listen_address() {
    auto address = choose_listen_address();
    if (!address) return forward_error(address);
    uint16_t port = address->get_port();
    if (port == 0 && is_front_end() && join_address_) port = join_address_->get_port();
    if (!options_.network.empty()) address = find_address_in_network(options_.network);
    if (!address) return forward_error(address);
    if (!is_front_end() && address->is_loopback() && !join_address_->is_loopback()) {
      return make_error(EINVAL, "cannot listen on loopback: the session at {} may span other hosts",
                        settings_.config.join_address);
    }
    settings_.listen_address = *address;
    settings_.listen_address.set_port(port);
    return {};
  }

  Result<SessionKey> obtain_key() const {
    if (options_.key_file == "-") return read_key_line(STDIN_FILENO);
    if (!options_.key_file.empty()) return load_key(options_.key_file);
    const SessionDirectory& session = *settings_.session;
    const std::string path = session.find_key_file();
    if (!is_front_end() || path != session.get_key_path()) return load_key(path);
    return session.mark_as_used().and_then([&] { return load_or_create_key(path); });
  }

  Status create_tls_context() {
    const auto key = obtain_key();
    if (!key) return forward_error(key);
    if (std::error_code error; !options_.key_file.empty() && options_.key_file != "-")
      settings_.key_file = std::filesystem::absolute(options_.key_file, error);
    return TlsContext::create(*key).map([this](auto context) {
      if (is_front_end())
        context->set_grant_lookup(
            std::bind_front(find_key_grant, settings_.session->get_state_path(SavedState::kKeyGrants)));
      settings_.tls_context = std::move(context);
    });
  }

  Status open_log() {
    const std::string& name = settings_.config.identity.name;
    if (options_.mode != DaemonMode::kSimulation) {
      settings_.log = &DaemonLog::install(name);
      startup_.set_log(*settings_.log);
    }
    if (!options_.log_file.empty()) return startup_.open_log_file(options_.log_file);
    if (!startup_.is_detached()) return {};
    const std::string directory =
        settings_.session ? settings_.session->get_log_directory() : get_host_log_directory();
    const Status status = (settings_.session ? Status() : create_host_log_directory()).and_then([&] {
      return startup_.open_log_file(build_log_path(directory, name));
    });
    // A full or read-only /tmp must not cost the session a node.
    if (!status) log_event("this log is only in memory: {}", status.error().message);
    if (status) settings_.log_directory = directory;
    return {};
  }

  const DaemonOptions& options_;
  Startup& startup_;
  DaemonSettings settings_;
  std::optional<SocketAddress> join_address_;  // For the front end: the address of its predecessor, if any.
};

}  // namespace

Result<DaemonSettings> load_settings(const DaemonOptions& options, Startup& startup) {
  // The thousands of daemons of a simulation share one machine's memory.
  if (options.mode != DaemonMode::kSimulation) {
    reserve_descriptors(4096);  // A node server holds about ten for each rank.
    enlarge_new_arenas();
  }
  auto settings = SettingsLoader(options, startup).load();
  if (settings && options.mode == DaemonMode::kNode)
    settings->worker_limits.burst_thread_count = std::clamp(std::thread::hardware_concurrency(), 4U, 8U);
  return settings;
}

}  // namespace tgfs
