#include "protocol/front_end/member_operations.h"

#include "protocol/front_end/content_fetcher.h"

namespace tgfs {
namespace {

// Collects states and fetches their contents at the same time, so that a slow node delays no other's content.
// Its deadline timer owns it.
class GroupRead : public std::enable_shared_from_this<GroupRead> {
 public:
  GroupRead(Coordinator& coordinator, ContentCache& cache, ReadParameters parameters, ReadHandler on_done)
      : coordinator_(coordinator),
        parameters_(std::move(parameters)),
        on_done_(std::move(on_done)),
        number_(coordinator.begin_operation()),
        collector_(
            parameters_.filter->create_collector(parameters_.membership->table, parameters_.max_bytes)),
        fetcher_(coordinator, cache, *collector_, {number_, parameters_.deadlines, parameters_.max_bytes},
                 [this] { finish_if_idle(); }) {}

  void send_request() {
    const auto self = shared_from_this();
    coordinator_.start_exchange({.operation_number = number_,
                                 .body = std::move(parameters_.operation),
                                 .targets = parameters_.membership->nodes,
                                 .arguments = parameters_.membership->selections,
                                 .deadlines = parameters_.deadlines,
                                 .on_state = std::bind_front(&GroupRead::add_state, self),
                                 .on_done = std::bind_front(&GroupRead::set_coverage, self)});
    omission_timer_ = coordinator_.start_timer(coordinator_.get_time() + parameters_.deadlines.timeout / 4,
                                               [this] { allow_omission(); });
    // Timers of one time run in order, so `coverage_` is set when this one expires.
    deadline_timer_ = coordinator_.start_timer(parameters_.deadlines.end, [self] { self->finish_read(); });
  }

 private:
  Status add_state(std::string_view state) {
    Status status = collector_->add_state(state);
    fetcher_.fetch_new_contents(may_omit_);
    return status;
  }

  // The choice of contents to omit waits for every state, but not for so long that no time is left to fetch.
  void allow_omission() {
    may_omit_ = true;
    fetcher_.fetch_new_contents(may_omit_);
  }

  void set_coverage(Coverage coverage) {
    coverage_ = std::move(coverage);
    allow_omission();
    finish_if_idle();
  }

  void finish_if_idle() {
    if (coverage_ && fetcher_.is_idle()) finish_read();
  }

  void finish_read() {
    const auto self = shared_from_this();
    coordinator_.cancel_timer(omission_timer_);
    coordinator_.cancel_timer(deadline_timer_);
    fetcher_.cancel_batches();
    coordinator_.end_operation(number_);
    Accounting accounting(*parameters_.membership, coordinator_.get_roster(), coverage_.value(),
                          parameters_.deadlines.timeout, /*is_write=*/false);
    accounting.exclude_members(collector_->find_members(ContentState::kMissing), Outcome::kTimedOut,
                               {ETIMEDOUT, "the node replied, but its content did not arrive"});
    accounting.exclude_members(
        collector_->find_members(ContentState::kOmitted), Outcome::kOmitted,
        {EFBIG, fmt::format("the result would exceed max_bytes={}", parameters_.max_bytes)});
    on_done_(number_, accounting, *collector_);
  }

  Coordinator& coordinator_;
  ReadParameters parameters_;
  ReadHandler on_done_;
  uint64_t number_;
  std::unique_ptr<Collector> collector_;
  ContentFetcher fetcher_;
  std::optional<Coverage> coverage_;
  Coordinator::TimerId omission_timer_;
  Coordinator::TimerId deadline_timer_;
  bool may_omit_ = false;
};

}  // namespace

void start_read(Coordinator& coordinator, ContentCache& cache, ReadParameters parameters,
                ReadHandler on_done) {
  std::make_shared<GroupRead>(coordinator, cache, std::move(parameters), std::move(on_done))->send_request();
}

void start_write(Coordinator& coordinator, const std::shared_ptr<const Membership>& membership,
                 WriteOperation operation, const Deadlines& deadlines, WriteHandler on_done) {
  const uint64_t number = coordinator.begin_operation();
  auto finish_write = [&coordinator, membership, number, deadlines,
                       on_done = std::move(on_done)](const Coverage& coverage) {
    coordinator.end_operation(number);
    on_done(number, Accounting(*membership, coordinator.get_roster(), coverage, deadlines.timeout,
                               /*is_write=*/true));
  };
  coordinator.start_exchange({.operation_number = number,
                              .body = std::move(operation),
                              .targets = membership->nodes,
                              .arguments = membership->selections,
                              .deadlines = deadlines,
                              .on_done = std::move(finish_write)});
}

}  // namespace tgfs
