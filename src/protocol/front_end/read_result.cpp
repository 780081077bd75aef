#include "protocol/front_end/read_result.h"

#include "protocol/front_end/filter_call.h"
#include "protocol/front_end/report.h"

namespace tgfs {
namespace {

// Contents of this size take a few milliseconds to render. Below it, two thread switches would cost too much.
constexpr uint64_t kMaxEventLoopBytes = uint64_t{1} << 20;
constexpr uint64_t kClassHeaderBytes = 64;

bool is_small(Collector& collector) {
  uint64_t byte_count = collector.count_repeated_bytes() + collector.count_overhead_bytes();
  for (const ContentSlot& slot : collector.get_contents()) {
    byte_count += slot.bytes.view.size() + kClassHeaderBytes;
    if (byte_count > kMaxEventLoopBytes) return false;
  }
  return byte_count <= kMaxEventLoopBytes;
}

}  // namespace

void render_read_result(Coordinator& coordinator, FilterJobs& jobs, ReadResult result,
                        const GroupOptions& options, TimePoint deadline, Callback<Report> on_done) {
  const auto read = std::make_shared<ReadResult>(std::move(result));
  const auto render_output = [read, format = options.format] {
    return std::exchange(read->collector, nullptr)->render_within(format, *read->memory);
  };
  auto send_report = [read, format = options.format, filter_name = options.filter.name,
                      on_done = std::move(on_done)](Result<ContentParts> parts) {
    if (!parts) return on_done(forward_error(parts));
    on_done(render_read_report(read->operation, read->accounting, format,
                               {filter_name, std::move(*parts), std::move(read->memory)}));
  };
  if (read->filter->may_block()) {
    run_filter_call<ContentParts>(coordinator, jobs, options.filter.name, deadline, render_output,
                                  std::move(send_report));
  } else if (is_small(*read->collector)) {
    send_report(render_output());
  } else {
    jobs.run_job<ContentParts>(options.filter.name, kNever, render_output, std::move(send_report));
  }
}

}  // namespace tgfs
