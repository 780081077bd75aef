#include "tgfsd/runtime.h"

#include <sys/random.h>

#include "base/common/address_space_limit.h"
#include "protocol/overlay/refused_reply.h"
#include "runtime/transport/host_address.h"
#include "tgfsd/allocator.h"

namespace tgfs {
namespace {

// Every join is one handshake at the front end, and on one thread these limit the speed of a launch.
constexpr size_t kFrontEndAcceptThreadCount = 4;

Result<SocketAddress> choose_advertised_address(const SocketAddress& listen_address,
                                                const DaemonConfig& config) {
  if (!listen_address.is_wildcard()) return listen_address;
  auto address = config.identity.role == Role::kFrontEnd
                     ? find_main_address()
                     : SocketAddress::parse(config.join_address).and_then(find_source_address);
  if (address) address->set_port(listen_address.get_port());
  return address;
}

// With its caches and its code, a daemon then stays below 256 MiB. A front end's budget holds one content of
// kMaxReadBytes together with its base64 form.
void configure_budget(const DaemonSettings& settings) {
  const Role role = settings.config.identity.role;
  const uint64_t default_bytes = uint64_t{role == Role::kNode ? 146U : 176U} << 20;
  const char* name = role == Role::kNode ? "the node server" : "a relay";
  budget_address_space_check = has_free_address_space;
  get_process_budget()->configure(
      role == Role::kFrontEnd ? "the front end" : name,
      settings.memory_budget_bytes != 0 ? settings.memory_budget_bytes : default_bytes, trim_allocator);
}

}  // namespace

Status DaemonRuntime::initialize(const DaemonSettings& settings,
                                 std::function<void(const Status&)> on_connect_result) {
  configure_allocator(settings.config.identity.role);
  configure_budget(settings);
  auto signal_descriptor = open_signal_descriptor();
  if (!signal_descriptor) return forward_error(signal_descriptor);
  signal_descriptor_ = std::move(*signal_descriptor);
  session_ = settings.session ? &*settings.session : nullptr;
  on_exit_ = settings.on_exit;

  TransportConfig transport = {.listen_address = settings.listen_address,
                               .worker_limits = settings.worker_limits,
                               .link = {.replace_message = make_refused_reply},
                               .on_connect_result = std::move(on_connect_result)};
  if (settings.config.identity.role == Role::kFrontEnd)
    transport.handshake.accept_thread_count = kFrontEndAcceptThreadCount;
  auto environment = create_tls_environment(*loop_, *settings.tls_context, std::move(transport));
  if (!environment) return forward_error(environment);
  environment_ = std::move(*environment);

  const auto address = choose_advertised_address(environment_->get_listen_address(), settings.config);
  if (!address) return forward_error(address);
  config_ = settings.config;
  config_.budget = get_process_budget();
  config_.identity.address = address->to_string();
  config_.identity.pid = getpid();
  while (config_.identity.incarnation == 0) {
    if (getentropy(&config_.identity.incarnation, sizeof(uint64_t)) != 0)
      return make_system_error("getentropy");
  }
  return {};
}

Status DaemonRuntime::run(StateMachine& machine, const std::function<void(StopCause)>& on_stop) {
  const auto signal_watch = loop_->watch_descriptor(signal_descriptor_.get(), [&](bool, bool) {
    const int number = read_signal(signal_descriptor_);
    if (number == 0 || environment_->is_exiting()) return;
    log_event("received signal {}", number);
    on_stop(StopCause::kSignal);
  });
  // The check waits for the directory's file system, so it runs on a worker thread, which may outlive this
  // call.
  std::shared_ptr<Timer> session_timer;
  session_timer = loop_->create_timer([&] {
    const auto is_deleted = std::make_shared<bool>(false);
    environment_->run_blocking([session = *session_, is_deleted] { *is_deleted = session.is_deleted(); },
                               [this, &on_stop, is_deleted, weak_timer = std::weak_ptr(session_timer)] {
                                 const auto timer = weak_timer.lock();
                                 if (!timer) return;
                                 if (!*is_deleted)
                                   return timer->set_expiry(environment_->get_time() + kSessionCheckInterval);
                                 log_event("session directory {} was deleted", session_->get_path());
                                 if (!environment_->is_exiting()) on_stop(StopCause::kSessionDeleted);
                               });
  });
  if (session_ != nullptr) session_timer->set_expiry(environment_->get_time());

  Status exit_status;
  environment_->start(machine, [&](Status status) {
    exit_status = std::move(status);
    loop_->stop();
  });
  loop_->run();
  if (on_exit_) on_exit_(exit_status);
  return exit_status;
}

}  // namespace tgfs
