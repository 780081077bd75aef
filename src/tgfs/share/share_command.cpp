#include "tgfs/share/share_command.h"

#include <fmt/chrono.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/common/child_process.h"
#include "base/common/text_table.h"
#include "client/client.h"
#include "runtime/session/private_file.h"
#include "runtime/session/trusted_path.h"
#include "runtime/transport/acceptor.h"
#include "runtime/transport/host_address.h"
#include "runtime/transport/tcp_socket.h"
#include "tgfs/command/options.h"
#include "tgfs/remote/credential.h"
#include "tgfs/remote/gateway.h"
#include "tgfs/share/guest_policy.h"
#include "tgfs/share/session_credentials.h"
#include "tgfs/share/share_record.h"

namespace tgfs::share {
namespace {

using SystemClock = std::chrono::system_clock;

constexpr Duration kRegistrationInterval = std::chrono::milliseconds(500);

struct ShareOptions {
  std::string job;
  Duration lifetime{};
  std::set<std::string> permissions;
  std::set<std::string> exports;
  std::string name;
  std::string listen_address;
  std::string output_path;
  bool should_list = false;
  std::string revoked_name;
};

// Neither a suspended host nor a clock that is set back extends a credential.
struct Expiry {
  bool has_passed() const { return Clock::now() >= steady_time || SystemClock::now() >= system_time; }

  TimePoint steady_time;
  SystemClock::time_point system_time;
};

struct GuestGateway {
  const SessionDirectory& session;
  CredentialInfo credential;
  std::string record_path;
  FileDescriptor record;
  FileDescriptor listener;
  std::unique_ptr<TlsContext> tls_context;
  Expiry expiry;
};

std::string format_expiry(const CredentialInfo& credential) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(credential.expiry_seconds));
}

// An alias could name another job later, and the guest's listing would lack it.
Status check_listed_name(client::Session& session, const std::string& directory, const std::string& name,
                         std::string_view kind) {
  const auto listing = session.list_directory(directory);
  if (!listing) return forward_error(listing);
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : listing->entries) names.push_back(entry.name);
  // `*` is the wildcard of a Grant.
  if (std::ranges::count(names, name) > 0 && !name.starts_with('@') && !name.starts_with('*')) return {};
  return make_error(ENOENT, "the {} {:?} was not found; `tgfs ls {}` lists {}", kind, name, directory,
                    names.empty() ? "none" : fmt::format("{:.500}", fmt::to_string(fmt::join(names, ", "))));
}

Status check_shared_names(const SessionDirectory& directory, const ShareOptions& options) {
  Result<client::Session> session = client::Session::connect(directory.get_path());
  if (!session) return forward_error(session);
  for (const std::string& name : options.exports) {
    if (Status status = check_listed_name(*session, "nodes/@all/files", name, "export"); !status)
      return status;
  }
  return check_listed_name(*session, "jobs", options.job, "job");
}

// By default, guests reach the gateway from where daemons reach the front end, unless that is on another
// host.
Result<FileDescriptor> create_guest_listener(const SessionDirectory& session, const std::string& option) {
  if (!option.empty()) return resolve_address(option).and_then(create_listening_socket);
  if (Result<SocketAddress> address =
          session.load_state(SavedState::kAddress).and_then(SocketAddress::parse)) {
    address->set_port(0);
    if (Result<FileDescriptor> listener = create_listening_socket(*address)) return listener;
  }
  return SocketAddress::parse("127.0.0.1").and_then(create_listening_socket);
}

Result<std::string> find_guest_address(const FileDescriptor& listener) {
  const SocketAddress bound = get_local_address(listener.get());
  Result<SocketAddress> address = bound.is_wildcard() ? find_main_address() : bound;
  if (address) address->set_port(bound.get_port());
  return address.map(&SocketAddress::to_string);
}

[[noreturn]] void serve_guests(const GuestGateway& state, Grant grant) {
  remote::detach_process({state.record.get(), state.listener.get()});
  const auto has_record = [&] { return is_same_file(state.record, AT_FDCWD, state.record_path.c_str()); };
  std::atomic<bool> is_revoked = false;
  const std::thread registration_thread([&] {
    for (; !is_revoked; std::this_thread::sleep_for(kRegistrationInterval)) {
      const Status status = register_credential(state.session, state.credential);
      is_revoked = !status && status.error().code == EKEYREJECTED;
    }
  });
  const auto check_validity = [&]() -> Status {
    if (state.expiry.has_passed()) return make_error(EKEYREJECTED, "the credential has expired");
    if (has_record() && !is_revoked) return {};
    return make_error(EKEYREJECTED, "the credential was revoked, or its session has ended");
  };
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  remote::Gateway gateway(
      *loop, {.socket_path = state.session.get_socket_path(),
              .create_policy = create_guest_policy_factory(state.credential.id, std::move(grant)),
              .check_validity = check_validity,
              .max_stream_count = kMaxGuestConnectionCount});
  const auto acceptor = create_acceptor(*loop, *state.tls_context, state.listener.get(), {},
                                        [&](TlsStream stream) { gateway.add_link(std::move(stream)); });
  loop->run();
  if (has_record()) ::unlink(state.record_path.c_str());
  if (state.expiry.has_passed()) std::ignore = revoke_credential(state.session, state.credential);
  ::_exit(EXIT_SUCCESS);
}

Status write_credential(const std::string& path, const std::string& text) {
  if (!path.empty()) return write_output_file(path, text);
  if (struct stat status{}; ::fstat(STDOUT_FILENO, &status) == 0 && S_ISREG(status.st_mode))
    ::fchmod(STDOUT_FILENO, status.st_mode & (S_IRUSR | S_IWUSR));
  return write_output(text);
}

Status create_share(const SessionDirectory& session, ShareOptions options) {
  if (options.lifetime < std::chrono::seconds(1))
    return make_error(EINVAL, "--expires must be at least 1s, got {}", format_duration(options.lifetime));
  // The file may have the only copy of a valid credential's secret.
  if (std::error_code error; std::filesystem::is_regular_file(options.output_path, error) &&
                             !is_file_of_descriptor(options.output_path, STDOUT_FILENO))
    return make_error(EEXIST, "--output {} exists; remove it, or choose another file", options.output_path);
  if (options.name.empty()) options.name = fmt::format("{:08x}", remote::generate_id() >> 32);
  const Result<std::string> directory =
      check_share_name(options.name)
          .and_then([&] { return check_shared_names(session, options); })
          .and_then([&] { return remote::create_gateway_directory(session); });
  if (!directory) return forward_error(directory);
  auto listener = create_guest_listener(session, options.listen_address);
  const Result<std::string> address = listener.and_then(find_guest_address);
  const Result<SessionKey> secret = address ? generate_key() : forward_error(address);
  auto tls_context = secret ? TlsContext::create(*secret, remote::kGuestProtocolName) : forward_error(secret);
  if (!tls_context) return forward_error(tls_context);

  const Expiry expiry{Clock::now() + options.lifetime, SystemClock::now() + options.lifetime};
  const CredentialInfo credential{remote::generate_id(),
                                  options.name,
                                  options.job,
                                  SystemClock::to_time_t(expiry.system_time),
                                  fmt::to_string(fmt::join(options.permissions, ",")),
                                  fmt::to_string(fmt::join(options.exports, ",")),
                                  *address,
                                  get_record_location(session)};
  const std::string expiry_text = format_expiry(credential);
  const PinnedJob job{options.job, static_cast<uint64_t>(SystemClock::now().time_since_epoch() /
                                                         std::chrono::milliseconds(1))};
  Result<FileDescriptor> record = create_record(*directory, credential);
  if (!record) return forward_error(record);
  // After a failure, the record has no lock, and so does not count.
  const Result<pid_t> pid =
      register_credential(session, credential)
          .and_then([&] {
            return write_credential(options.output_path,
                                    remote::format_credential({*address, *secret, options.job, expiry_text}));
          })
          .and_then([] { return fork_child({.has_own_session = true}); });
  if (!pid) return forward_error(pid);
  if (*pid == 0) {
    serve_guests({session, credential, get_record_path(*directory, options.name), std::move(*record),
                  std::move(*listener), std::move(*tls_context), expiry},
                 Grant(job, options.permissions, options.exports));
  }
  print_diagnostic(fmt::format(
      "shared the job '{}' at {}{} until {}; end that with `tgfs share --revoke {}`", options.job, *address,
      get_local_address(listener->get()).is_loopback() ? " (this host only; see --listen)" : "", expiry_text,
      options.name));
  return {};
}

Status print_shares(const SessionDirectory& session) {
  TextTable rows = {{"NAME", "JOB", "EXPIRES", "ALLOW", "EXPORTS", "ADDRESS"}};
  const CredentialList list = list_credentials(session);
  for (const CredentialInfo& credential : list.credentials) {
    rows.push_back({credential.name, credential.job, format_expiry(credential), credential.permissions,
                    credential.exports, credential.address});
    std::ranges::replace(rows.back(), std::string(), "-");
  }
  return write_output(format_table(std::move(rows))).and_then([&] { return list.registry_status; });
}

Status revoke_shares(const SessionDirectory& session, const std::string& name) {
  const bool is_all = name == "all";
  if (Status status = is_all ? Status() : check_share_name(name); !status) return status;
  CredentialList list = list_credentials(session);
  std::erase_if(list.credentials,
                [&](const CredentialInfo& credential) { return !is_all && credential.name != name; });
  Status result = is_all || list.credentials.empty() ? list.registry_status : Status();
  if (result && !is_all && list.credentials.empty())
    return make_error(ENOENT, "no valid credential has the name '{}'; see `tgfs share --list`", name);
  for (const CredentialInfo& credential : list.credentials) {
    if (const Status status = revoke_credential(session, credential); !status)
      result = make_error(status.error().code, "cannot revoke '{}' of {}: {}", credential.name,
                          credential.location, status.error().message);
  }
  return result;
}

Result<ExitStatus> run_share(const CommandContext& context, const ShareOptions& options) {
  if (options.job.empty() && !options.should_list && options.revoked_name.empty()) {
    print_diagnostic("give --job JOB --expires TIME, --list or --revoke NAME");
    return ExitStatus::kUsage;
  }
  const Result<SessionDirectory> session = SessionDirectory::open(context.session_directory);
  if (!session && session.error().code == ENOENT) {
    return make_error(ENOENT, "no session is running in {}; start one with `tgfs up`",
                      resolve_session_path(context.session_directory));
  }
  if (!session) return forward_error(session);
  const Status status = options.should_list   ? print_shares(*session)
                        : options.job.empty() ? revoke_shares(*session, options.revoked_name)
                                              : create_share(*session, options);
  return status.map([] { return ExitStatus::kComplete; });
}

}  // namespace
}  // namespace tgfs::share

void tgfs::add_share_command(CommandLine& command_line) {
  const auto options = std::make_shared<share::ShareOptions>();
  CLI::App& command = command_line.add_command(
      "share", "Gives a colleague a credential for the stacks, status and diagnosis of one job.",
      [options](const CommandContext& context) { return share::run_share(context, *options); });
  CLI::Option* job =
      add_text_option(command, "--job", "JOB", options->job, "The job, as `tgfs ls jobs` lists it.");
  job->needs(add_duration_option(command, "--expires", options->lifetime, "The lifetime, such as 30m or 48h.")
                 ->needs(job));
  const std::vector<std::string> permissions = share::list_permissions();
  command
      .add_option("--allow", options->permissions,
                  fmt::format("Also allows any of: {}.", fmt::join(permissions, ",")))
      ->type_name("LIST")
      ->delimiter(',')
      ->check(CLI::IsMember(permissions).description(""))
      ->needs(job);
  command.add_option("--export", options->exports, "Also allows reads of this export. Repeatable.")
      ->type_name("NAME")
      ->needs(job);
  add_text_option(command, "--name", "NAME", options->name, "For --list and --revoke. Default: a random one.")
      ->needs(job);
  add_text_option(command, "--listen", "HOST[:PORT]", options->listen_address,
                  "Where the colleague connects. Default: the front end's host address.")
      ->needs(job);
  add_text_option(command, "-o,--output", "FILE", options->output_path, "Default: standard output.")
      ->needs(job);
  CLI::Option* list =
      command.add_flag("--list", options->should_list, "Lists the valid credentials.")->excludes(job);
  add_text_option(command, "--revoke", "NAME|all", options->revoked_name,
                  "Ends a credential and its open files.")
      ->excludes(job, list);
}
