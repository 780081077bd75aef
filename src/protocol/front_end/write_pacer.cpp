#include "protocol/front_end/write_pacer.h"

#include "protocol/front_end/coverage_union.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr Duration kReaderLifetime = std::chrono::seconds(10);
constexpr Duration kSampleLifetime = std::chrono::minutes(1);
constexpr int kSampleDivisor = 4;  // Of the nodes.
// A write whose sample is shorter delays a read by too little to be worth its own delay.
constexpr Duration kMinSampleDuration = std::chrono::milliseconds(40);
constexpr int kSlowdown = 4;
constexpr Duration kTickInterval = std::chrono::milliseconds(5);
// Each part costs a copy of the data on each level of the tree.
constexpr uint64_t kMinPartDivisor = 8;  // Of `min_paced_volume`.
constexpr uint64_t kMaxPartCount = 256;

uint64_t get_data_size(const Exchange& write) {
  return std::get<WriteOperation>(write.body).request.data.size();
}

// Neighbors share their relays, so such a part crosses few links.
RangeSet take_first_nodes(RangeSet& nodes, uint64_t count) {
  RangeSet first_nodes;
  for (const Range& range : nodes.get_ranges()) {
    const uint64_t length = std::min(count, range.end - range.begin);
    if (length == 0) break;
    first_nodes.insert_range(range.begin, range.begin + length);
    count -= length;
  }
  nodes -= first_nodes;
  return first_nodes;
}

}  // namespace

// Its timer and its exchanges own it.
class WritePacer::PacedWrite : public std::enable_shared_from_this<PacedWrite> {
 public:
  PacedWrite(WritePacer& pacer, Exchange write)
      : pacer_(pacer),
        coordinator_(pacer.coordinator_),
        write_(std::move(write)),
        node_count_(write_.targets.size()),
        volume_(node_count_ * get_data_size(write_)),
        unsent_nodes_(write_.targets),
        start_time_(coordinator_.get_time()),
        last_start_time_(start_time_ + (write_.deadlines.end - start_time_) / 4) {}

  void start_parts() {
    if (const auto duration = pacer_.find_paced_duration(volume_)) return spread_parts(*duration);
    const uint64_t count = node_count_ / kSampleDivisor + 1;
    await_sample(send_part(count), count);
  }

 private:
  // The last few nodes may be hung, or have a slow disk.
  void await_sample(GatherId part, uint64_t node_count) {
    const TimePoint now = coordinator_.get_time();
    const auto progress = coordinator_.find_exchange(part);
    if (progress && progress->awaited_nodes.size() > node_count / 8 && now < last_start_time_) {
      coordinator_.start_timer(
          std::min(now + kTickInterval, last_start_time_),
          [self = shared_from_this(), part, node_count] { self->await_sample(part, node_count); });
      return;
    }
    pacer_.sample_ = {now, volume_, now - start_time_};
    spread_parts(pacer_.find_paced_duration(volume_).value() * (kSampleDivisor - 1) / kSampleDivisor);
  }

  void spread_parts(Duration duration) {
    const TimePoint now = coordinator_.get_time();
    end_time_ = std::min(now + duration, last_start_time_);
    spread_start_time_ = now;
    spread_count_ = unsent_nodes_.size();
    send_due_part();
  }

  void send_due_part() {
    const TimePoint now = coordinator_.get_time();
    const uint64_t min_count =
        std::max(pacer_.limits_.min_paced_volume / kMinPartDivisor / get_data_size(write_),
                 node_count_ / kMaxPartCount + 1);
    if (now >= end_time_) {
      if (!unsent_nodes_.empty()) send_part(unsent_nodes_.size());
    } else {
      const uint64_t due_count =
          spread_count_ * (now - spread_start_time_) / (end_time_ - spread_start_time_);
      const uint64_t sent_count = spread_count_ - unsent_nodes_.size();
      if (due_count >= sent_count + min_count) send_part(due_count - sent_count);
    }
    if (!unsent_nodes_.empty())
      coordinator_.start_timer(std::min(now + kTickInterval, last_start_time_),
                               [self = shared_from_this()] { self->send_due_part(); });
  }

  GatherId send_part(uint64_t node_count) {
    Exchange part = write_;
    part.targets = take_first_nodes(unsent_nodes_, node_count);
    part.on_done = [self = shared_from_this()](Coverage coverage) {
      add_coverage(self->coverage_, std::move(coverage), self->write_.targets);
      if (--self->pending_count_ == 0 && self->unsent_nodes_.empty())
        self->write_.on_done(std::move(self->coverage_));
    };
    ++pending_count_;
    return coordinator_.start_exchange(std::move(part));
  }

  WritePacer& pacer_;
  Coordinator& coordinator_;
  Exchange write_;
  uint64_t node_count_;
  uint64_t volume_;
  RangeSet unsent_nodes_;
  TimePoint start_time_;
  TimePoint last_start_time_;
  TimePoint end_time_;  // Of the starts of the parts.
  TimePoint spread_start_time_;
  uint64_t spread_count_ = 0;
  size_t pending_count_ = 0;
  Coverage coverage_;
};

void WritePacer::record_read(const Path& path) {
  if (classify_path(path) == PathKind::kGeneratedFile) last_read_time_ = coordinator_.get_time();
}

void WritePacer::start_write(Exchange write) {
  const bool has_readers = last_read_time_ && coordinator_.get_time() < *last_read_time_ + kReaderLifetime;
  const uint64_t size = get_data_size(write);
  if (has_readers && size >= limits_.min_paced_write_bytes &&
      size * write.targets.size() >= limits_.min_paced_volume)
    return std::make_shared<PacedWrite>(*this, std::move(write))->start_parts();
  coordinator_.start_exchange(std::move(write));
}

std::optional<Duration> WritePacer::find_paced_duration(uint64_t volume) const {
  if (!sample_ || coordinator_.get_time() > sample_->time + kSampleLifetime || volume > 2 * sample_->volume)
    return std::nullopt;
  const auto duration = std::chrono::duration_cast<Duration>(
      sample_->duration * (static_cast<double>(volume) / static_cast<double>(sample_->volume)));
  return duration < kMinSampleDuration ? Duration{} : duration * kSampleDivisor * kSlowdown;
}

}  // namespace tgfs
