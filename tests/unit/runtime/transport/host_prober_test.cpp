#include "runtime/transport/host_prober.h"

#include <algorithm>
#include <list>

#include "full_listener.h"
#include "loop_test_support.h"
#include "runtime/transport/probe_system.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

class HostProberTest : public testing::Test {
 protected:
  Duration confirm_silence(const SocketAddress& peer, Duration duration = 400ms) {
    return prober_.confirm_silence({.peer = peer, .duration = duration, .normal_duration = kNormalSilence});
  }
  // Only a probe's response makes the silence shorter than a normal one.
  bool wait_for_response(const SocketAddress& peer) {
    return run_until(*loop_, [&] { return confirm_silence(peer) < kNormalSilence; });
  }

  static constexpr Duration kNormalSilence = 300ms;
  static constexpr Duration kUnconfirmedSilence = kNormalSilence + HostProber::kConfirmationTime;
  const SocketAddress loopback_ = SocketAddress::parse("127.0.0.1").value();
  std::unique_ptr<EventLoop> loop_ = create_event_loop();
  std::vector<HostProber::Reference> references_;
  HostProber prober_{create_probe_system(*loop_, loopback_, [this] { return references_; })};
};

TEST_F(HostProberTest, KernelRespondsForADaemonThatNeitherRunsNorSeesTheProbe) {
  const FileDescriptor listener = create_listening_socket(loopback_).value();
  const SocketAddress peer = get_local_address(listener.get());
  EXPECT_EQ(confirm_silence(peer), kUnconfirmedSilence);
  EXPECT_TRUE(wait_for_response(peer));
  EXPECT_FALSE(FileDescriptor(accept(listener.get(), nullptr, nullptr)));
  EXPECT_EQ(confirm_silence(peer, 2 * HostProber::kMaxExplainedSilence),
            2 * HostProber::kMaxExplainedSilence);
}

TEST_F(HostProberTest, RefusalIsAResponse) {
  const FileDescriptor closed_port(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(closed_port.get(), loopback_.get_native(), loopback_.get_native_size()), 0);
  EXPECT_TRUE(wait_for_response(get_local_address(closed_port.get())));
}

TEST_F(HostProberTest, FailedProbesConfirmTheSilence) {
  const FullListener silent_host("127.0.0.1");
  EXPECT_EQ(confirm_silence(silent_host.get_address()), kUnconfirmedSilence);
  EXPECT_TRUE(run_until(*loop_, [&] { return confirm_silence(silent_host.get_address()) == 400ms; }));
  // The later probes do not interrupt it.
  for (const TimePoint end_time = Clock::now() + 700ms; Clock::now() < end_time;) {
    const TimePoint time = Clock::now() + 2ms;
    run_until(*loop_, [&] { return Clock::now() >= time; });
    ASSERT_EQ(confirm_silence(silent_host.get_address()), 400ms);
  }
}

TEST_F(HostProberTest, ShortSilenceIsConfirmedOnlyWhileAReferenceResponds) {
  const FullListener silent_host("127.0.0.1");
  const FullListener silent_reference("127.0.0.2");
  references_ = {{silent_reference.get_address()}};
  const auto is_confirmed = [&] {
    return prober_.confirm_silence({silent_host.get_address(), 100ms, 45ms}) == 100ms;
  };
  const TimePoint end_time = Clock::now() + 100ms;
  EXPECT_TRUE(run_until(*loop_, [&] { return is_confirmed() || Clock::now() >= end_time; }));
  EXPECT_FALSE(is_confirmed());
  const FileDescriptor listener = create_listening_socket(SocketAddress::parse("127.0.0.3").value()).value();
  references_ = {{silent_host.get_address()}, {get_local_address(listener.get())}};
  EXPECT_TRUE(run_until(*loop_, is_confirmed));
}

TEST_F(HostProberTest, LongSilenceNeedsNoReference) {
  const FullListener silent_host("127.0.0.1");
  const FullListener silent_reference("127.0.0.2");
  references_ = {{silent_reference.get_address()}};
  EXPECT_TRUE(run_until(*loop_, [&] { return confirm_silence(silent_host.get_address()) == 400ms; }));
}

TEST_F(HostProberTest, OtherResponseEndsTheSilence) {
  const FullListener silent_host("127.0.0.1");
  ASSERT_TRUE(run_until(*loop_, [&] { return confirm_silence(silent_host.get_address()) == 400ms; }));
  prober_.record_response(silent_host.get_address());
  EXPECT_FALSE(prober_.is_silent(silent_host.get_address()));
  EXPECT_LE(confirm_silence(silent_host.get_address()), kUnconfirmedSilence);
}

TEST_F(HostProberTest, HostThatAwaitsASocketIsProbedWithoutAnotherCall) {
  std::list<FullListener> silent_hosts;
  for (size_t index = 0; index < 2 * HostProber::kMaxSocketCount; ++index)
    confirm_silence(silent_hosts.emplace_back(fmt::format("127.0.0.{}", index + 2)).get_address());
  const FileDescriptor listener = create_listening_socket(loopback_).value();
  const SocketAddress peer = get_local_address(listener.get());
  confirm_silence(peer);
  EXPECT_TRUE(run_until(*loop_, [&] { return !prober_.is_silent(peer); }));
}

TEST_F(HostProberTest, LateResponseEndsTheSilence) {
  const TimePoint start_time = Clock::now();
  TimePoint now = start_time;
  std::function<void()> check_probes;
  const auto create_timer = [&](std::function<void()> on_expiry) {
    check_probes = std::move(on_expiry);
    return loop_->create_timer([] {});
  };
  const auto start_probe = [&](const SocketAddress& /*peer*/) {
    return [&now, send_time = now] {
      return now >= send_time + 50ms ? std::optional<Duration>(50ms) : std::nullopt;
    };
  };
  HostProber prober({[&] { return now; }, create_timer, start_probe, [this] { return references_; }});
  prober.confirm_silence({loopback_, 400ms, kNormalSilence});
  for (; now < start_time + 50ms; now += 1ms) check_probes();
  EXPECT_TRUE(prober.is_silent(loopback_));
  EXPECT_LT(prober.confirm_silence({loopback_, 400ms, kNormalSilence}), kNormalSilence);
  EXPECT_FALSE(prober.is_silent(loopback_));
}

TEST_F(HostProberTest, WaitForASocketIsNoSilence) {
  std::list<FullListener> silent_hosts;
  for (size_t index = 0; index < 2 * HostProber::kMaxSocketCount; ++index) {
    const FullListener& host = silent_hosts.emplace_back(fmt::format("127.0.0.{}", index + 1));
    EXPECT_EQ(confirm_silence(host.get_address()), kUnconfirmedSilence);
  }
  EXPECT_TRUE(run_until(*loop_, [&] {
    return std::ranges::all_of(
        silent_hosts, [&](const FullListener& host) { return confirm_silence(host.get_address()) == 400ms; });
  }));
}

}  // namespace
}  // namespace tgfs
