// What the three roles share while they run: the event loop, the listener, signals and the session check.
#pragma once

#include <functional>
#include <memory>

#include "runtime/transport/tls_environment.h"
#include "tgfsd/settings.h"
#include "tgfsd/working_set.h"

namespace tgfs {

enum class StopCause : uint8_t { kSignal, kSessionDeleted };

class DaemonRuntime {
 public:
  // Starts to listen. `settings` outlives the runtime. See TransportConfig for `on_connect_result`.
  Status initialize(const DaemonSettings& settings,
                    std::function<void(const Status&)> on_connect_result = {});

  EventLoop& get_loop() { return *loop_; }
  Environment& get_environment() { return *environment_; }
  // Has the complete identity.
  const DaemonConfig& get_config() const { return config_; }

  // Runs `machine` and returns the status of Environment::request_exit, which `on_stop` must lead to.
  Status run(StateMachine& machine, const std::function<void(StopCause)>& on_stop);

 private:
  std::unique_ptr<EventLoop> loop_ = create_event_loop(prefetch_working_set);
  std::unique_ptr<TlsEnvironment> environment_;
  const SessionDirectory* session_ = nullptr;
  std::function<void(const Status&)> on_exit_;
  FileDescriptor signal_descriptor_;
  DaemonConfig config_;
};

}  // namespace tgfs
