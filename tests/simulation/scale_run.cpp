#include "scale_run.h"

#include <malloc.h>

#include "simulator/cluster.h"

namespace tgfs::simulation {
namespace {

ClusterOptions make_cluster_options(const ScaleOptions& options) {
  const auto [node_count, machine_count, is_shuffled] = options;
  constexpr uint32_t kFanOut = 32;
  uint32_t relay_count = 0;
  for (uint32_t width = node_count; width > kFanOut; relay_count += width)
    width = (width + kFanOut - 1) / kFanOut;
  return {.model = {.node_count = node_count,
                    .rank_count = 32 * node_count,
                    .class_count = 40,
                    .stack_bytes = 4096,
                    .should_log_reads = false,
                    .is_shuffled = is_shuffled},
          .relay_count = relay_count,
          .fan_out = kFanOut,
          .has_preferred_parents = true,
          .has_session_record = false,
          .machine_count = machine_count};
}

class ScaleRun {
 public:
  ScaleRun(uint64_t seed, const ScaleOptions& options)
      : scheduler_(seed, false), cluster_(scheduler_, make_cluster_options(options)) {}

  RunResult run_phases() {
    fmt::print(kRowFormat, "phase", "messages", "bytes", "front_messages", "front_bytes_in",
               "front_bytes_out", "front_cpu_ms", "virtual_ms");
    cluster_.start_daemon(kFrontEndHost);
    get_front_end().measure_cpu_time();
    measure_phase("launch", [this] { cluster_.launch(); });
    measure_phase("idle 11 s", [this] { scheduler_.run_for(11s); });
    measure_phase("idle 4 s", [this] { scheduler_.run_for(4s); });
    measure_phase("open", [this] { handle_ = open_group("jobs/sim/@all/ctl"); });
    measure_phase("open again", [this] { early_handle_ = open_group("jobs/sim/@all:stragglers=skip/ctl"); });
    measure_phase("first read", [this] { read_group(); });
    measure_phase("read", [this] { read_group(); });
    for (int count = 0; count < 3; ++count) measure_phase("open, read and print", [this] { print_stacks(); });
    measure_phase("write", [this] { write_group(); });
    std::set<uint32_t> machines;
    const uint32_t machine_count = cluster_.get_options().machine_count;
    while (machines.size() < (machine_count + 9) / 10) machines.insert(scheduler_.draw_below(machine_count));
    measure_loss("top relay's machine lost", {0});
    measure_loss("10% of machines lost", machines);
    measure_phase("read, 1% of relays crash", [this] {
      for (HostIndex host = 1; host < cluster_.get_node_host(0); host += 100) cluster_.crash_daemon(host);
      read_group();
    });
    measure_phase("repair 4 s", [this] { scheduler_.run_for(4s); });
    measure_phase("10% of nodes hang 6 s", [this] {
      for (HostIndex host = cluster_.get_node_host(0); host < cluster_.get_host_count(); host += 10)
        cluster_.get_daemon(host).pause();
      scheduler_.run_for(6s);
    });
    measure_phase("partial read", [this] { read_group(/*is_complete=*/false); });
    return {scheduler_.get_violation()};
  }

 private:
  static constexpr std::string_view kRowFormat = "{:<30}{:>10}{:>12}{:>16}{:>16}{:>17}{:>14}{:>12}\n";

  DaemonProcess& get_front_end() { return cluster_.get_daemon(kFrontEndHost); }
  GroupService& get_service() { return cluster_.get_front_end().get_group_service(); }

  void measure_phase(std::string_view name, const std::function<void()>& run_phase) {
    if (scheduler_.get_violation()) return;
    const TimePoint start_time = scheduler_.get_time();
    run_phase();
    const Usage front = get_front_end().take_usage();
    Usage total = front;
    for (HostIndex host = 1; host < cluster_.get_host_count(); ++host) {
      const Usage usage = cluster_.get_daemon(host).take_usage();
      total.sent_message_count += usage.sent_message_count;
      total.sent_bytes += usage.sent_bytes;
    }
    fmt::print(kRowFormat, name, total.sent_message_count, total.sent_bytes,
               front.sent_message_count + front.received_message_count, front.received_bytes,
               front.sent_bytes, fmt::format("{:.2f}", 1000 * to_seconds(front.cpu_time)),
               (scheduler_.get_time() - start_time) / 1ms);
    std::fflush(stdout);
  }

  // The early read and the ordinary one start together.
  void measure_loss(std::string_view name, const std::set<uint32_t>& machines) {
    const std::set<HostIndex> hosts = cluster_.get_machine_hosts(machines);
    const auto lost_count = std::distance(hosts.lower_bound(cluster_.get_node_host(0)), hosts.end());
    const std::string expected =
        fmt::format("partial: {} of", 32 * (cluster_.get_options().model.node_count - lost_count));
    std::array<std::optional<Report>, 3> results;
    const auto start_read = [&](GroupHandle handle, size_t index) {
      get_front_end().run_task([&] {
        get_service().read_group(
            handle, [&results, index](const Result<Report>& report) { results[index] = report.value(); });
      });
    };
    const auto wait_for_read = [&](size_t index) {
      scheduler_.run_until([&] { return results[index].has_value(); }, 6s);
      scheduler_.check(
          results[index] && join_chunks(results[index]->content.render_chunks()).starts_with(expected),
          "a read has not exactly the healthy ranks");
    };
    fmt::print("{}:\n", name);
    measure_phase("  early read", [&] {
      cluster_.get_network().isolate_hosts(hosts, 5s);
      start_read(early_handle_, 0);
      start_read(handle_, 1);
      wait_for_read(0);
    });
    measure_phase("  rest of the read", [&] { wait_for_read(1); });
    measure_phase("  repair 3 s", [this] { scheduler_.run_for(3s); });
    measure_phase("  later read", [&] {
      start_read(handle_, 2);
      wait_for_read(2);
    });
    measure_phase("  recovery", [this] {
      cluster_.wait_until_healthy(20s);
      scheduler_.run_for(2s);
    });
  }

  template <typename Value>
  Value run_operation(const std::function<void(Callback<Value>)>& start) {
    std::optional<Result<Value>> result;
    get_front_end().run_task([&] { start([&](Result<Value> value) { result = std::move(value); }); });
    scheduler_.run_until([&] { return result.has_value(); }, 5s);
    return std::move(result).value().value();
  }

  GroupHandle open_group(const char* path, OpenMode mode = OpenMode::kWrite) {
    return run_operation<GroupHandle>([&](Callback<GroupHandle> on_done) {
      get_service().open_group(parse_path(path).value(), mode, std::move(on_done));
    });
  }

  void read_group(bool is_complete = true) {
    const auto report =
        run_operation<Report>(std::bind_front(&GroupService::read_group, &get_service(), handle_));
    scheduler_.check(report.is_complete() == is_complete, "a read has the wrong status");
  }

  // All that the front end does for `cat`.
  void print_stacks() {
    constexpr uint64_t kReadBytes = 1 << 20;
    const GroupHandle handle = open_group("jobs/sim/@all/stack", OpenMode::kRead);
    const auto report =
        run_operation<Report>(std::bind_front(&GroupService::read_group, &get_service(), handle));
    scheduler_.check(report.is_complete(), "a read is partial");
    get_front_end().run_task([&] {
      get_service().save_group(handle);
      for (uint64_t offset = 0; offset < report.content.size(); offset += kReadBytes)
        report.content.get_range(offset, kReadBytes).render_chunks();
      get_service().close_group(handle);
    });
  }

  void write_group() {
    const auto report = run_operation<Report>(
        std::bind_front(&GroupService::write_group, &get_service(), handle_, WriteRequest{"mark 0"}));
    scheduler_.check(report.is_complete(), "the write is partial");
  }

  Scheduler scheduler_;
  Cluster cluster_;
  GroupHandle handle_ = 0;
  GroupHandle early_handle_ = 0;
};

}  // namespace

RunResult run_at_scale(uint64_t seed, const ScaleOptions& options) {
  // With fast bins, glibc charges the front end for consolidating the memory that all other daemons have
  // freed.
  mallopt(M_MXFAST, 0);
  return ScaleRun(seed, options).run_phases();
}

}  // namespace tgfs::simulation
