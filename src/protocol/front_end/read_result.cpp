#include "protocol/front_end/read_result.h"

#include "protocol/front_end/filter_call.h"
#include "protocol/front_end/report.h"

namespace tgfs {
namespace {

// Contents of this size take a few milliseconds to render. Below it, two thread switches would cost too much.
constexpr uint64_t kMaxEventLoopBytes = uint64_t{1} << 20;
constexpr uint64_t kClassHeaderBytes = 64;

// Promise 5: the call returns within its timeout, and still names the members that did not respond.
Result<Report> render_late_report(const ReadResult& read, const GroupOptions& options) {
  Accounting accounting = read.accounting;
  accounting.exclude_members(
      read.accounting.get_members(Outcome::kOk), Outcome::kTimedOut,
      {ETIMEDOUT, fmt::format("the members responded, but their result was not rendered "
                              "within the timeout of {}; read again, or raise it",
                              format_duration(options.timeout))});
  auto memory = std::make_shared<MemoryReservation>(read.memory->get_budget());
  const MemberTable no_members;
  auto parts =
      read.filter->create_collector(no_members, options.max_bytes)->render_within(options.format, *memory);
  if (!parts) return forward_error(parts);
  return render_read_report(read.operation, accounting, options.format,
                            {options.filter.name, std::move(*parts), std::move(memory)});
}

}  // namespace

bool is_quick_to_render(Collector& collector) {
  uint64_t byte_count = collector.count_repeated_bytes() + collector.count_overhead_bytes();
  for (const ContentSlot& slot : collector.get_contents()) {
    byte_count += slot.bytes.view.size() + kClassHeaderBytes;
    if (byte_count > kMaxEventLoopBytes) return false;
  }
  return byte_count <= kMaxEventLoopBytes;
}

Duration get_grace_period(Duration timeout) {
  return std::min<Duration>(timeout / 32, std::chrono::milliseconds(300));
}

void render_read_result(Coordinator& coordinator, FilterJobs& jobs, ReadResult result,
                        const GroupOptions& options, TimePoint deadline, Callback<Report> on_done) {
  const auto read = std::make_shared<ReadResult>(std::move(result));
  const auto render_output = [read, format = options.format] {
    return std::exchange(read->collector, nullptr)->render_within(format, *read->memory);
  };
  auto send_report = [read, format = options.format, filter_name = options.filter.name,
                      on_done](Result<ContentParts> parts) {
    if (!parts) return on_done(forward_error(parts));
    on_done(render_read_report(read->operation, read->accounting, format,
                               {filter_name, std::move(*parts), std::move(read->memory)}));
  };
  if (read->filter->may_block()) {
    run_filter_call<ContentParts>(coordinator, jobs, options.filter.name, deadline, render_output,
                                  std::move(send_report));
  } else if (!read->collector) {
    on_done(render_late_report(*read, options));
  } else if (is_quick_to_render(*read->collector)) {
    send_report(render_output());
  } else {
    // The worker thread may keep the collector and its memory beyond the report.
    auto send_report_or_outcomes = [read, options, send_report, on_done](Result<ContentParts> parts) {
      if (parts || parts.error().code != ETIMEDOUT) return send_report(std::move(parts));
      on_done(render_late_report(*read, options));
    };
    run_filter_call<ContentParts>(coordinator, jobs, options.filter.name,
                                  deadline + get_grace_period(options.timeout), render_output,
                                  std::move(send_report_or_outcomes));
  }
}

}  // namespace tgfs
