#include "protocol/front_end/member_operations.h"

#include "protocol/front_end/background_merge.h"
#include "protocol/front_end/content_fetcher.h"
#include "protocol/front_end/early_expiry.h"
#include "protocol/front_end/read_preview.h"
#include "protocol/front_end/trial_rendering.h"

namespace tgfs {
namespace {

constexpr uint64_t kMinLargeContentBytes = 4 << 20;
constexpr Duration kAbandonmentCheckInterval = std::chrono::milliseconds(100);

// Collects states and fetches their contents at the same time, so that a slow node delays no other's content.
// Its deadline timer owns it.
class GroupRead : public std::enable_shared_from_this<GroupRead> {
 public:
  GroupRead(Coordinator& coordinator, ReadResources& resources, ReadParameters parameters,
            SharedReservation memory, ReadHandler on_done)
      : coordinator_(coordinator),
        resources_(resources),
        parameters_(std::move(parameters)),
        filter_name_(parameters_.operation.filter.name),
        on_done_(std::move(on_done)),
        number_(parameters_.first_read ? parameters_.first_read->request.number
                                       : coordinator.begin_operation()),
        memory_(std::move(memory)),
        has_first_states_(parameters_.first_read && parameters_.first_read->collector),
        collector_(has_first_states_ ? std::move(parameters_.first_read->collector)
                                     : parameters_.filter->create_collector(parameters_.membership->table,
                                                                            parameters_.max_bytes)),
        fetcher_(coordinator, resources, *collector_,
                 {number_, parameters_.deadlines, parameters_.max_bytes, parameters_.format,
                  !parameters_.will_render && parameters_.operation.range.offset > 0},
                 [this] { continue_fetch(); }) {
    collector_->set_parallel_runner(resources.run_tasks);
  }

  void send_request() {
    const auto self = shared_from_this();
    if (parameters_.filter->may_block()) {
      background_merge_ = std::make_shared<BackgroundMerge>(
          resources_.filter_jobs,
          BackgroundMerge::Parameters{filter_name_, parameters_.filter, parameters_.deadlines.end,
                                      [this] { finish_if_idle(); }});
    }
    if (parameters_.refusal) refused_nodes_ = parameters_.get_unknown_nodes();
    std::vector<PartialResult> known_results = std::move(parameters_.known_results);
    if (parameters_.first_read) known_results = parameters_.first_read->take_results();
    add_known_states(known_results);
    exchange_ = coordinator_.start_exchange({.operation_number = number_,
                                             .body = parameters_.operation,
                                             .targets = parameters_.membership->nodes - refused_nodes_,
                                             .arguments = parameters_.membership->selections,
                                             .deadlines = parameters_.deadlines,
                                             .known_results = std::move(known_results),
                                             .on_covered_state = std::bind_front(&GroupRead::add_state, self),
                                             .on_done = std::bind_front(&GroupRead::set_coverage, self)});
    omission_timer_ = coordinator_.start_timer(coordinator_.get_time() + parameters_.deadlines.timeout / 4,
                                               [this] { allow_omission(); });
    // Timers of one time run in order, so `coverage_` is set when this one expires.
    deadline_timer_ = coordinator_.start_timer(parameters_.deadlines.end, [self] { self->finish_read(); });
    if (parameters_.deadlines.skips_stragglers) skip_stuck_members(coordinator_, exchange_, number_);
    if (parameters_.is_abandoned) schedule_abandonment_check();
    if (parameters_.will_render && !background_merge_ && !parameters_.deadlines.skips_stragglers) {
      const TimePoint now = coordinator_.get_time();
      preview_timer_ =
          coordinator_.start_timer(now + (parameters_.deadlines.node - now) / 2, [this] { start_preview(); });
    }
  }

 private:
  void start_preview() {
    const std::optional<ExchangeProgress> progress = coordinator_.find_exchange(exchange_);
    if (!progress || progress->awaited_nodes.size() > ReadPreview::kMaxNodeCount) return;
    ReadOperation operation = parameters_.operation;
    operation.previewed_number = number_;
    preview_.emplace(coordinator_, resources_,
                     ReadPreview::Parameters{parameters_.membership, parameters_.filter, std::move(operation),
                                             progress->awaited_nodes, parameters_.deadlines,
                                             parameters_.max_bytes, parameters_.format});
  }

  // Invariant: each member is in one state, so a preview stands only for a node without a reply.
  void add_previews(Coverage& coverage) {
    if (!preview_) return;
    for (PartialResult& result : preview_->take_results()) {
      if (!on_done_ || coverage.covered.includes(result.covered)) continue;
      if (!add_state(result.covered, result.state.value())) continue;
      coverage.covered |= result.covered;
      coverage.unreachable -= result.covered;
      for (Failure& failure : coverage.failures) failure.nodes -= result.covered;
      std::erase_if(coverage.failures,
                    [](const Failure& failure) { return failure.nodes.empty() && failure.members.empty(); });
      for (Failure& failure : result.failures) add_failure(coverage.failures, std::move(failure));
    }
  }

  void schedule_abandonment_check() {
    abandonment_timer_ =
        coordinator_.start_timer(coordinator_.get_time() + kAbandonmentCheckInterval, [this] {
          if (!parameters_.is_abandoned()) return schedule_abandonment_check();
          const Error cause{ECANCELED, "the file was closed during the read"};
          // The nodes would otherwise pause their processes until the next heartbeat.
          expire_members(coordinator_, exchange_, number_, cause,
                         coordinator_.get_time() + kAbandonmentCheckInterval);
          fail_read(cause);
        });
  }

  // Empties the states that it has added. They still pass through `add_state`, which fetches their contents.
  void add_known_states(std::vector<PartialResult>& results) {
    std::vector<std::string_view> states;
    uint64_t byte_count = 0;
    for (const PartialResult& result : results) {
      if (result.state) byte_count += states.emplace_back(*result.state).size();
    }
    const bool is_added =
        has_first_states_ ||
        (states.size() > 1 && has_few_contents(byte_count, parameters_.membership->table.names.size()) &&
         collector_->try_add_states(states));
    if (!is_added) return;
    for (PartialResult& result : results) {
      added_nodes_ |= result.covered;
      if (result.state) result.state.emplace();
    }
  }

  Status add_state(const RangeSet& nodes, std::string_view state) {
    covered_node_count_ += nodes.size();
    if (trial_ != nullptr) {
      deferred_states_.emplace_back(nodes, state);
      memory_->force_size(memory_->size() + state.size());
      return {};
    }
    return collect_state(nodes, state);
  }

  Status collect_state(const RangeSet& nodes, std::string_view state) {
    Status status;
    if (background_merge_) {
      plugin_state_bytes_ += state.size();
      background_merge_->add_state(nodes, state);
    } else if (!state.empty() || !added_nodes_.includes(nodes)) {
      status = collector_->add_state(state);
    }
    fetch_new_contents();
    return status;
  }

  void fetch_new_contents() {
    if (trial_ != nullptr) return;
    fetcher_.admit_new_contents(may_omit_);
    fetch_admitted_contents();
  }

  void continue_fetch() {
    const auto self = shared_from_this();
    if (on_done_ && fetcher_.admit_further_contents()) fetch_admitted_contents();
    finish_if_idle();
  }

  // Reserves before it fetches, so that a read beyond the budget is refused before its contents travel.
  void fetch_admitted_contents() {
    const auto self = shared_from_this();
    const uint64_t content_bytes = fetcher_.get_admitted_bytes();
    // Rendering frees each content once its output, which is slightly longer, is complete.
    const uint64_t render_bytes =
        parameters_.will_render ? content_bytes / 8 + fetcher_.get_max_content_bytes() : 0;
    const uint64_t size = collector_->count_overhead_bytes() + plugin_state_bytes_ + content_bytes;
    if (parameters_.will_render && content_bytes >= kMinLargeContentBytes)
      resources_.large_reads.raise_size(parameters_.key, coordinator_.get_time(), memory_,
                                        size + render_bytes);
    const Status status =
        memory_->reserve(size + render_bytes).and_then([&] { return memory_->resize(size); });
    if (!status) return fail_read(status.error());
    fetcher_.send_batches();
    if (may_omit_ && !coverage_ && !has_trial_timer_ && !fetcher_.has_batches()) schedule_trial();
  }

  // The fetcher may be on the call stack, and about to send a batch.
  void schedule_trial() {
    // A later trial would delay the last responses, and could move their deadline only a little.
    const TimePoint max_start_time = parameters_.deadlines.node - parameters_.deadlines.timeout / 8;
    if (!parameters_.will_render || background_merge_ || coordinator_.get_time() > max_start_time) return;
    has_trial_timer_ = true;
    expiry_timer_ = coordinator_.start_timer(coordinator_.get_time(), [this] {
      has_trial_timer_ = !coverage_ && !fetcher_.has_batches() && !is_quick_to_render(*collector_);
      if (has_trial_timer_) start_trial();
    });
  }

  TimePoint get_render_deadline() const {
    return parameters_.deadlines.end + get_grace_period(parameters_.deadlines.timeout);
  }

  void start_trial() {
    const auto self = shared_from_this();
    const uint64_t awaited_count = coordinator_.find_exchange(exchange_).value().awaited_nodes.size();
    const double scale =
        1 + static_cast<double>(awaited_count) / static_cast<double>(covered_node_count_ + 1);
    const auto trial = std::make_shared<TrialRendering>(
        coordinator_, resources_,
        TrialRendering::Parameters{filter_name_, parameters_.format, collector_, get_render_deadline(),
                                   std::bind_front(&GroupRead::finish_trial, self, scale)});
    trial_ = trial.get();
    trial->start_trial();
  }

  // The final result will be about `scale` times as large.
  void finish_trial(double scale, std::optional<Duration> duration) {
    trial_ = nullptr;
    for (const auto& [nodes, state] : std::exchange(deferred_states_, {})) {
      if (!on_done_) return;
      if (const Status status = collect_state(nodes, state); !status)
        add_failure(late_failures_, {.error = status.error(), .nodes = nodes});
    }
    if (on_done_) fetch_new_contents();
    finish_if_idle();
    if (!on_done_) return;
    const Duration render_time =
        duration ? std::chrono::duration_cast<Duration>(*duration * scale) : parameters_.deadlines.timeout;
    const Deadlines deadlines =
        reserve_render_time(parameters_.deadlines, render_time, get_render_deadline());
    if (deadlines.node == parameters_.deadlines.node) return;
    expiry_timer_ = coordinator_.start_timer(deadlines.node, [this, margin = deadlines.end - deadlines.node] {
      expire_members(
          coordinator_, exchange_, number_,
          {ETIMEDOUT, "blocked until the rest of the timeout was needed to render the large result"},
          coordinator_.get_time() + margin);
    });
  }

  // The choice of contents to omit waits for every state, but not for so long that no time is left to fetch.
  void allow_omission() {
    may_omit_ = true;
    fetch_new_contents();
  }

  void set_coverage(Coverage coverage) {
    if (coverage.violation) return fail_read(*coverage.violation);
    if (parameters_.refusal)
      coverage.failures.push_back({Outcome::kTimedOut, *parameters_.refusal, refused_nodes_});
    add_previews(coverage);
    if (!on_done_) return;
    coverage_ = std::move(coverage);
    if (trial_ != nullptr) return trial_->cancel_trial();
    allow_omission();
    finish_if_idle();
  }

  void finish_if_idle() {
    if (on_done_ && coverage_ && trial_ == nullptr && fetcher_.is_idle() &&
        (!background_merge_ || background_merge_->is_idle()))
      finish_read();
  }

  // No callback reaches this object afterward. Returns the handler.
  ReadHandler end_read(std::vector<Failure>& failures) {
    coordinator_.cancel_exchange(exchange_);
    coordinator_.cancel_timer(omission_timer_);
    coordinator_.cancel_timer(abandonment_timer_);
    coordinator_.cancel_timer(deadline_timer_);
    coordinator_.cancel_timer(expiry_timer_);
    coordinator_.cancel_timer(preview_timer_);
    if (preview_) preview_->take_results();
    if (trial_ != nullptr) trial_->cancel_trial();
    for (Failure& failure : late_failures_) add_failure(failures, std::move(failure));
    fetcher_.cancel_batches();
    coordinator_.end_operation(number_);
    // The first state of a collector needs no merge.
    if (background_merge_) std::ignore = collector_->add_state(background_merge_->take_state(failures).view);
    return std::exchange(on_done_, nullptr);
  }

  void fail_read(const Error& error) {
    const auto self = shared_from_this();
    std::vector<Failure> failures;
    const ReadHandler on_done = end_read(failures);
    memory_.reset();
    on_done(tl::unexpected(error));
  }

  void finish_read() {
    const auto self = shared_from_this();
    const ReadHandler on_done = end_read(coverage_.value().failures);
    Accounting accounting(*parameters_.membership, coordinator_.get_roster(), coverage_.value(),
                          parameters_.deadlines.timeout, /*is_write=*/false);
    if (trial_ != nullptr) {
      return on_done(
          ReadResult{number_, memory_, parameters_.membership, parameters_.filter, std::move(accounting)});
    }
    Status status = check_contributions(accounting);
    // Invariant: the result has the content of every `ok` member. A node can reply, and die before the fetch.
    accounting.exclude_members(collector_->find_members(ContentState::kMissing), Outcome::kTimedOut,
                               {ETIMEDOUT, "the node replied, but its content did not arrive"});
    accounting.exclude_members(
        collector_->find_members(ContentState::kOmitted), Outcome::kOmitted,
        {EFBIG, fmt::format("the result would exceed max_bytes={}", parameters_.max_bytes)});
    if (status) status = accounting.check_partition();
    if (!status) return on_done(forward_error(status));
    on_done(ReadResult{number_, std::move(memory_), parameters_.membership, parameters_.filter,
                       std::move(accounting), std::move(collector_)});
  }

  // Invariant: the states hold each member that is `ok` once, and no other member.
  Status check_contributions(const Accounting& accounting) const {
    const std::optional<uint64_t> member_count = collector_->count_members();
    const uint64_t ok_count = accounting.get_members(Outcome::kOk).size();
    if (member_count.value_or(ok_count) == ok_count) return {};
    return make_violation("the states hold {} members, but {} are ok", member_count.value_or(0), ok_count);
  }

  Coordinator& coordinator_;
  ReadResources& resources_;
  ReadParameters parameters_;
  std::string filter_name_;
  ReadHandler on_done_;  // Empty once the read has ended.
  uint64_t number_;
  std::shared_ptr<MemoryReservation> memory_;
  bool has_first_states_;  // `collector_` comes from the first read.
  std::shared_ptr<Collector> collector_;
  ContentFetcher fetcher_;
  std::shared_ptr<BackgroundMerge> background_merge_;  // For a filter that may block.
  uint64_t plugin_state_bytes_ = 0;
  RangeSet added_nodes_;  // By `add_known_states`.
  RangeSet refused_nodes_;
  GatherId exchange_ = 0;
  std::optional<Coverage> coverage_;
  Coordinator::TimerId omission_timer_;
  Coordinator::TimerId abandonment_timer_;
  Coordinator::TimerId deadline_timer_;
  Coordinator::TimerId expiry_timer_;  // Starts the trial rendering, and after that expires the members.
  Coordinator::TimerId preview_timer_;
  std::optional<ReadPreview> preview_;
  bool may_omit_ = false;
  bool has_trial_timer_ = false;     // Stays set once the trial has started.
  TrialRendering* trial_ = nullptr;  // While it is set, a worker thread has `collector_`.
  std::vector<std::pair<RangeSet, std::string>> deferred_states_;  // Those that arrive meanwhile.
  std::vector<Failure> late_failures_;                             // Of those states.
  uint64_t covered_node_count_ = 0;
};

// A member that did not get a later part of a write may have applied the earlier ones.
Coverage mark_missed_members_unknown(Coverage coverage) {
  coverage.skipped = {};
  for (Failure& failure : coverage.failures) {
    const int code = failure.error.code;
    if (code == ETIMEDOUT || code == ESTALE || code == ENOMEM || code == EAGAIN)
      failure.outcome = Outcome::kUnknown;
  }
  return coverage;
}

}  // namespace

void start_read(Coordinator& coordinator, ReadResources& resources, ReadParameters parameters,
                ReadHandler on_done) {
  auto memory = std::make_shared<MemoryReservation>(resources.budget, MemoryUse::kRead);
  const TimePoint now = coordinator.get_time();
  // The nodes have done the work of a first read already.
  if (const Status status = resources.large_reads.admit_read(parameters.key, now, memory);
      !status && !parameters.first_read) {
    coordinator.start_timer(now, [on_done = std::move(on_done), status] { on_done(forward_error(status)); });
    return;
  }
  std::make_shared<GroupRead>(coordinator, resources, std::move(parameters), std::move(memory),
                              std::move(on_done))
      ->send_request();
}

void start_write(Coordinator& coordinator, WriteFence& fence,
                 const std::shared_ptr<const Membership>& membership, WriteOperation operation,
                 const Deadlines& deadlines, WriteCall call, WriteHandler on_done) {
  const uint64_t number = coordinator.begin_operation();
  const WriteRequest& request = operation.request;
  const bool follows_effect = request.is_continuation &&
                              (request.mode == WriteMode::kAtOffset || request.mode == WriteMode::kAppend ||
                               (request.mode == WriteMode::kDiscard && !request.may_stage));
  auto finish_write = [&coordinator, membership, number, deadlines, follows_effect,
                       is_recovery = operation.tag.is_recovery,
                       on_done = std::move(on_done)](Coverage coverage) {
    if (is_recovery) coverage.skipped = {};  // The earlier front end may have reached these nodes.
    const auto account = [&](const Coverage& outcomes) {
      return Accounting(*membership, coordinator.get_roster(), outcomes, deadlines.timeout,
                        /*is_write=*/true);
    };
    const Accounting accounting =
        follows_effect ? account(mark_missed_members_unknown(coverage)) : account(coverage);
    const Status status = accounting.check_partition();
    if (status) return on_done(number, accounting);
    on_done(number, account(make_violated_coverage(membership->nodes, status.error())));
  };
  fence.start_exchange({.operation_number = number,
                        .body = std::move(operation),
                        .targets = membership->nodes,
                        .arguments = membership->selections,
                        .deadlines = deadlines,
                        .on_done = std::move(finish_write)},
                       std::move(call));
}

}  // namespace tgfs
