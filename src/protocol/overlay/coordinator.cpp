#include "protocol/overlay/coordinator.h"

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// A joining daemon may have missed the last epochs of its session, whose requests may still be in transit.
constexpr uint64_t kEpochMargin = 1000;
// A whole plan takes time in proportion to the roster, and so does its delay: a launch stays linear.
constexpr Duration kPlanDelayPerDaemon = 1us;
// No operation waits for a repair. The relays of one host or rack are found within this time of each other.
constexpr Duration kRepairDelay = 200ms;
constexpr Duration kSaveRetryInterval = 1s;
// A removal that a crash undoes only makes results partial, so a slow disk need not fail it.
constexpr Duration kMaxRemovalSaveWait = 2s;
// Each of these costs a new link, so a lost rack is checked piece by piece.
constexpr uint64_t kMaxUnmonitoredCheckCount = 16;

// Returns whether the front end has adopted several times its fan-out of children, and all are silent.
bool is_isolated(const HealthReport& report, const Route& route, uint32_t fan_out) {
  constexpr size_t kMinLoadFactor = 4;
  return report.up.empty() && route.children.size() >= kMinLoadFactor * fan_out &&
         std::ranges::count(report.faults, Health::kDown, &Fault::health) == 0;
}

// Returns 0 unless `body` reads or writes a group.
uint64_t get_group(const OperationBody& body) {
  if (const auto* read = std::get_if<ReadOperation>(&body)) return read->files.group;
  const auto* write = std::get_if<WriteOperation>(&body);
  return write != nullptr ? write->files.group : 0;
}

}  // namespace

Coverage make_violated_coverage(const RangeSet& targets, const Error& violation) {
  return {.covered = targets,
          .failures = {{.outcome = Outcome::kUnknown, .error = violation, .nodes = targets}},
          .violation = violation};
}

Coordinator::Coordinator(Environment& environment, const Timing& timing, uint64_t epoch, uint32_t fan_out,
                         Roster roster, RosterWriter save_roster, JoinCheck check_join)
    : environment_(environment),
      timing_(timing),
      fan_out_(fan_out),
      roster_(std::move(roster)),
      saver_(environment, roster_, std::move(save_roster),
             std::bind_front(&Coordinator::handle_save_result, this)),
      check_join_(std::move(check_join)),
      session_{.epoch = std::max(epoch, roster_.get_epoch() + 1),
               .front_end_id = roster_.get_front_end_id(),
               .lineage_id = roster_.get_front_end_id(),
               .known_roster_version = roster_.get_known_version()},
      router_(
          environment, Role::kFrontEnd, timing, session_,
          [this](GatherId id, PartialResult result, const RangeSet& declined, bool is_last) {
            results_.push_back({id, std::move(result), is_last, declined});
          },
          std::bind_front(&Coordinator::handle_stragglers, this)),
      detector_(timing),
      plan_(fan_out),
      route_(seal_route({})) {
  has_predecessor_ = roster_.get_epoch() != 0;
  roster_.set_epoch(session_.epoch);
  // A front end that is ready and idle must not create files in a directory that its user may be deleting.
  // Without a saved roster, a successor awaits the lost daemons again.
  if (!roster_.is_awaiting_lost_daemons()) saver_.save_initial_state();
  // No daemon is up before the first plan, so a client that waits for its daemons gets complete results.
  const Duration delay = roster_.is_awaiting_lost_daemons() ? timing.get_lost_daemon_wait() : Duration{};
  timers_.emplace(TimerId{get_time() + delay, 0}, [this] {
    roster_.set_awaiting_lost_daemons(false);
    needs_whole_plan_ = true;
    update_plan();
  });
}

void Coordinator::handle_message(LinkId link, std::string_view bytes) {
  received_byte_count_ += bytes.size();
  auto message = decode_value<Message>(bytes);
  if (message && std::holds_alternative<Join>(*message)) {
    handle_joins(link, {&std::get<Join>(*message), 1}, /*is_batch=*/false);
  } else if (message && std::holds_alternative<JoinBatch>(*message)) {
    handle_joins(link, std::get<JoinBatch>(*message).joins, /*is_batch=*/true);
  } else if (message && std::holds_alternative<StandbyFrame>(*message) && replication_.on_frame) {
    replication_.on_frame(link, std::get<StandbyFrame>(*message).bytes);
  } else if (message && std::holds_alternative<ContactReport>(*message)) {
    replication_.check_other_front_end(std::get<ContactReport>(*message));
  } else if (!message || !router_.handle_message(link, *message)) {
    environment_.close_link(link);
    router_.handle_link_closed(link, {EPROTO, "malformed or unexpected message"});
  } else if (auto* request = std::get_if<QueryRequest>(&*message); request != nullptr && on_query_) {
    on_query_(link, *request);
  } else if (const auto* notice = std::get_if<EventNotice>(&*message); notice != nullptr && on_notice_) {
    on_notice_(*notice);
  }
  deliver_results();
}

void Coordinator::handle_link_closed(LinkId link, const Error& error) {
  router_.handle_link_closed(link, error);
  deliver_results();
}

void Coordinator::advance_time() {
  router_.advance_time();
  deliver_results();
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->first.first <= now) timers_.extract(timers_.begin()).mapped()();
  deliver_results();
}

void Coordinator::deliver_results() {
  if (router_.get_peers().take_report_flag()) apply_health_report();
  if (roster_.record_cut_off_nodes(router_.take_cut_off_nodes(), get_time(), timing_.suspect_timeout))
    schedule_plan();
  if (const RangeSet relays = router_.take_late_relays(); !relays.empty()) update_slow_relays(relays);
  while (!results_.empty()) {
    ResultEvent event = std::move(results_.front());
    results_.pop_front();
    apply_result(std::move(event));
  }
  update_wakeup();
}

void Coordinator::apply_health_report() {
  const HealthReport report = router_.get_peers().build_report();
  needs_repair_ |= roster_.apply_report(report);
  // Repairs by a front end that is cut off, or whose links are still returning, would take apart a tree that
  // works.
  const bool was_isolated = std::exchange(is_isolated_, is_isolated(report, *route_, fan_out_));
  if (was_isolated) min_repair_time_ = get_time() + timing_.heartbeat_interval;
  if (!is_isolated_ && std::exchange(needs_repair_, false))
    schedule_repair(std::max(min_repair_time_, get_time() + kRepairDelay));
  if (!report.faults.empty() || !roster_.get_failed_daemons().empty()) schedule_health_check({});
}

void Coordinator::update_slow_relays(const RangeSet& late_relays) {
  slow_relays_.record_late_replies(
      late_relays, std::ranges::count(route_->children, Role::kRelay, &Route::role), get_time());
  if (plan_.set_slow_relays(slow_relays_.get_relays())) schedule_repair(get_time() + kRepairDelay);
  if (slow_relays_.get_relays().empty() || std::exchange(has_slow_relay_timer_, true)) return;
  start_timer(get_time() + SlowRelays::kRecoveryTime / 2, [this] {
    has_slow_relay_timer_ = false;
    update_slow_relays({});
  });
}

void Coordinator::schedule_health_check(Duration delay) {
  if (std::exchange(has_health_check_timer_, true)) return;
  start_timer(get_time() + delay, [this] { start_health_checks(); });
}

void Coordinator::start_health_checks() {
  has_health_check_timer_ = false;
  if (is_exiting_) return;
  const RangeSet faults = roster_.get_unconfirmed_faults() - roster_.get_failed_daemons();
  detector_.record_faults(faults - checked_nodes_);
  // A verdict takes longer than an operation with a short timeout. Checks add load, so those of mere
  // stragglers run one at a time.
  RangeSet doubted = (detector_.find_doubted() & roster_.get_nodes()) - roster_.get_failed_daemons();
  const bool has_doubt = !doubted.empty() || !faults.empty();
  // An operation observes the nodes that it awaits, and a check would only add to the load of a slow host.
  for (const auto& [id, active] : exchanges_) doubted -= active->find_awaited_nodes();
  if (const RangeSet targets = (checked_nodes_.empty() ? doubted | faults : faults) - checked_nodes_;
      !targets.empty()) {
    schedule_detector_tick();
    checked_nodes_ |= targets;
    const uint64_t number = begin_operation();
    start_exchange({.operation_number = number,
                    .body = HealthCheckOperation{},
                    .targets = targets,
                    .deadlines = compute_deadlines(3 * timing_.suspect_timeout),
                    .on_done = [this, number, targets](const Coverage& /*coverage*/) {
                      end_operation(number);
                      checked_nodes_ -= targets;
                    }});
  }
  // A report of a node's recovery waits for each hung relay above it, whereas an operation bypasses them.
  if (get_time() >= recheck_time_) {
    recheck_time_ = get_time() + timing_.heartbeat_interval / 2;
    RangeSet targets = roster_.choose_recheck_targets(kMaxUnmonitoredCheckCount);
    if (targets.empty() && !has_doubt) return void(recheck_time_ = {});
    start_exchange({.operation_number = kUnorderedOperationNumber,
                    .body = HealthCheckOperation{},
                    .targets = std::move(targets),
                    .deadlines = compute_deadlines(timing_.suspect_timeout),
                    .on_done = [](const Coverage& /*coverage*/) {}});
  }
  schedule_health_check(timing_.heartbeat_interval / 4);
}

void Coordinator::handle_stragglers(GatherId id, const Stragglers& stragglers) {
  detector_.record_change(std::exchange(stragglers_[id], stragglers), stragglers);
  if (stragglers.empty()) return void(stragglers_.erase(id));
  results_.push_back({.id = id});
  schedule_detector_tick();
  schedule_health_check(timing_.heartbeat_interval / 4);
}

void Coordinator::schedule_detector_tick() {
  if (std::exchange(has_detector_timer_, true)) return;
  start_timer(get_time() + timing_.get_tick_interval() / 2,
              [this, start_time = get_time()] { advance_detector(get_time() - start_time); });
}

// A late tick counts as at most two, so the front end's own delays count against no daemon.
void Coordinator::advance_detector(Duration elapsed_time) {
  has_detector_timer_ = false;
  Stragglers observed;
  for (const auto& [id, stragglers] : stragglers_) {
    const uint32_t plan_number = exchanges_.at(id)->plan_number;
    const RangeSet replaced =
        plan_number == roster_.get_plan_number()
            ? RangeSet()
            : roster_.find_replaced_daemons(stragglers.silent | stragglers.late | stragglers.unobserved,
                                            plan_number);
    observed.silent |= stragglers.silent - replaced;
    observed.late |= stragglers.late - replaced;
    observed.unobserved |= stragglers.unobserved - replaced;
    results_.push_back({.id = id});
  }
  detector_.record_stragglers(observed, std::min(elapsed_time, timing_.get_tick_interval()));
  const RangeSet& nodes = roster_.get_nodes();
  if (RangeSet failed = (detector_.find_failed(observed) & nodes) - roster_.get_failed_daemons();
      !failed.empty()) {
    detector_.record_verdict(failed, observed, get_time());
    // The relays that are silent or late too fail with the nodes, so one plan repairs all their levels.
    failed |= (detector_.find_skippable(observed) | detector_.find_long_unobserved()) - nodes;
    roster_.record_unreachable(failed, roster_.get_plan_number(), observed.silent);
    apply_health_report();
  }
  if (!stragglers_.empty() || !detector_.is_idle()) schedule_detector_tick();
}

bool Coordinator::awaits_only_stragglers(GatherId id) const {
  const auto position = stragglers_.find(id);
  return position != stragglers_.end() &&
         (position->second.silent | position->second.late).includes(exchanges_.at(id)->find_awaited_nodes());
}

void Coordinator::expire_stragglers(GatherId id) {
  if (!awaits_only_stragglers(id)) return;
  const Stragglers& stragglers = stragglers_.at(id);
  ActiveExchange& active = *exchanges_.at(id);
  const Deadlines& deadlines = active.exchange.deadlines;
  const RangeSet awaited = active.find_awaited_nodes();
  RangeSet remaining = awaited - detector_.find_expired(stragglers, deadlines.timeout);
  remaining -= active.suspects - detector_.find_awaited_suspects(deadlines.timeout, get_time());
  if (active.plan_number != roster_.get_plan_number())
    remaining -= roster_.find_replaced_daemons(remaining, active.plan_number);
  if (!remaining.empty() &&
      !(deadlines.skips_stragglers && detector_.find_skippable(stragglers).includes(remaining)))
    return;
  active.coverage.unreachable |= awaited;
  if (!remaining.empty()) {
    add_failure(active.coverage.failures,
                {.outcome = Outcome::kTimedOut,
                 .error = {EINPROGRESS, "no response yet, and stragglers=skip does not wait"},
                 .nodes = std::move(remaining)});
  }
  finish_exchange(id);
}

void Coordinator::update_wakeup() {
  const TimePoint next_timer = timers_.empty() ? kNever : timers_.begin()->first.first;
  environment_.set_wakeup(results_.empty() ? std::min(next_timer, router_.get_wakeup()) : get_time());
}

void Coordinator::set_replication_handlers(ReplicationHandlers handlers) {
  replication_ = std::move(handlers);
  saver_.set_mirror(replication_.mirror);
  if (get_term(session_.epoch) > 0) session_.front_end_address = replication_.own_address;
}

void Coordinator::record_standby(const std::string& address) {
  if (std::exchange(session_.standby_address, address) != address) ++session_.version;
  roster_.set_front_ends(address.empty() ? std::vector<std::string>()
                                         : std::vector{replication_.own_address, address});
  saver_.start_save();
}

// Invariant: a daemon is saved before it enters the roster, so the next front end knows every daemon that a
// reply or a plan has confirmed.
void Coordinator::handle_joins(LinkId link, std::span<Join> joins, bool is_batch) {
  for (const Join& join : joins) {
    if (replication_.check_other_front_end({{}, join.epoch, join.front_end_address, join.identity.address}) ||
        replication_.check_other_front_end({{}, 0, join.standby_address, join.identity.address}))
      return environment_.close_link(link);
  }
  RosterSaver::Joins decided;
  for (Join& join : joins) {
    if (join.front_end_id == session_.front_end_id) join.plan = {};  // It has nothing that the roster lacks.
    if (check_daemon(join.identity) && roster_.changes_entry(join)) {
      saver_.enqueue_join(std::move(join), {link, is_batch});
    } else {
      decided.add_join(std::move(join), {link, is_batch});
    }
  }
  answer_joins({}, decided);
  saver_.start_save();
}

void Coordinator::answer_joins(const Status& save_status, const RosterSaver::Joins& joins) {
  std::map<LinkId, JoinReplyBatch> batches;
  for (size_t index = 0; index < joins.joins.size(); ++index) {
    const Join& join = joins.joins[index];
    JoinReply reply{.return_path = join.return_path};
    if (save_status || !roster_.changes_entry(join)) {
      reply = admit_daemon(join);
    } else if (join.has_been_admitted) {
      // A refusal would end a daemon of the session. It joins again when its link closes.
      environment_.close_link(joins.senders[index].first);
      continue;
    } else {
      reply.refusal = {save_status.error().code,
                       "the front end cannot save its roster: " + save_status.error().message};
      // The other front end may return, or take over.
      reply.is_temporary = save_status.error().code == ETIMEDOUT;
    }
    const auto [link, is_batch] = joins.senders[index];
    is_batch ? batches[link].replies.push_back(std::move(reply)) : send_message(environment_, link, reply);
  }
  for (auto& [link, batch] : batches) send_message(environment_, link, std::move(batch));
}

void Coordinator::handle_save_result(const Status& status, const RosterSaver::Joins& joins) {
  answer_joins(status, joins);
  if (router_.get_peers().get_plan().roster != roster_.get_summary()) schedule_plan();
  if (status || std::exchange(has_save_timer_, true)) return;
  start_timer(get_time() + kSaveRetryInterval, [this] {
    has_save_timer_ = false;
    if (!is_exiting_) saver_.start_save();
  });
}

Status Coordinator::check_daemon(const DaemonIdentity& identity) const {
  if (is_exiting_) return make_error(ESHUTDOWN, "the session has ended");
  return check_join_ ? check_join_(identity) : Status();
}

JoinReply Coordinator::admit_daemon(const Join& join) {
  has_predecessor_ |= join.epoch != 0 && join.front_end_id != session_.front_end_id;
  const bool had_all_nodes = roster_.get_unknown_nodes().empty();
  const Result<Admission> admission =
      check_daemon(join.identity).and_then([&] { return roster_.join_daemon(join); });
  if (session_.known_roster_version != roster_.get_known_version()) {
    session_.known_roster_version = roster_.get_known_version();
    ++session_.version;
  }
  if (!roster_.get_unknown_nodes().empty()) {
    // The pending operations lack the unknown nodes, so the old daemons must keep refusing them.
    if (had_all_nodes) roster_.set_epoch(++session_.epoch);
    schedule_plan();
  }
  if (!admission) {
    log_event("refused the join of {}: {}", join.identity.name, admission.error().message);
    return {.refusal = admission.error(), .return_path = join.return_path};
  }
  // Invariant: the epoch is above that of every earlier front end of a daemon in the roster. After the loss
  // of the session directory, the daemon would otherwise answer heartbeats but drop every request as stale.
  if (session_.is_superseded_by(join.epoch, join.front_end_id)) {
    session_.epoch = join.epoch + kEpochMargin;
    if (get_term(session_.epoch) > 0) session_.front_end_address = replication_.own_address;
    roster_.set_epoch(session_.epoch);
    schedule_plan();  // A relay ignores a plan of a lower epoch than its last.
  }
  if (admission->needs_plan) {
    if (!detector_.is_idle())
      detector_.record_responses(RangeSet::from_value(roster_.find_daemon(join.identity.name)));
    schedule_plan();
  }
  JoinReply reply{.offered_generation = admission->offered_generation,
                  .return_path = join.return_path,
                  .first_generation = roster_.get_first_generation()};
  if (const NodeId id = roster_.find_daemon(join.identity.name);
      reply.offered_generation != 0 && id != kNoNode)
    reply.replaced_incarnation = roster_.get_entries()[id].identity.incarnation;
  return reply;
}

void Coordinator::schedule_plan() {
  needs_whole_plan_ = true;
  schedule_repair(get_time() + 2ms + std::ssize(roster_.get_entries()) * kPlanDelayPerDaemon);
}

void Coordinator::schedule_repair(TimePoint time) {
  if (plan_timer_ && plan_timer_->first <= time) return;
  if (plan_timer_) cancel_timer(*plan_timer_);
  plan_timer_ = start_timer(time, [this] { update_plan(); });
}

void Coordinator::update_plan() {
  plan_timer_.reset();
  if (is_exiting_ || roster_.is_awaiting_lost_daemons()) return;
  if (std::exchange(needs_whole_plan_, false)) {
    roster_.resolve_unknown_nodes();
    saver_.start_save();
    route_ = plan_.plan_tree(roster_);
  } else {
    route_ = plan_.repair_tree(roster_);
  }
  PeerTable& peers = router_.get_peers();
  const bool has_roster_changed = peers.get_plan().roster != roster_.get_summary();
  peers.set_route(route_, {.version = {session_.epoch, roster_.get_plan_number()},
                           .roster = roster_.get_summary(),
                           .first_generation = roster_.get_first_generation()});
  // These children would be the first to join the next front end.
  if (has_roster_changed) peers.send_heartbeats();
}

void Coordinator::remove_daemons(const NameSet& names, std::function<void(Status)> on_done) {
  if (Status status = roster_.remove_daemons(names); !status) return on_done(std::move(status));
  const auto confirm_removal = [callback =
                                    std::make_shared<std::function<void(Status)>>(std::move(on_done))] {
    if (*callback) std::exchange(*callback, nullptr)({});
  };
  saver_.save_changes(confirm_removal);
  start_timer(get_time() + kMaxRemovalSaveWait, confirm_removal);
  schedule_plan();
}

void Coordinator::send_exit(StopPolicy stop_policy) {
  // Daemons that have joined since the last plan end too.
  roster_.set_awaiting_lost_daemons(false);
  needs_whole_plan_ = true;
  update_plan();
  is_exiting_ = true;
  router_.get_peers().send_exit(stop_policy);
}

void Coordinator::set_restart_operation_number(uint64_t number) {
  restart_operation_number_ = number + (get_term(session_.epoch) << kTermShift);
}

// Invariant: each change of `session_` increases its version, so daemons agree on the newest state in
// whatever order its copies arrive.
uint64_t Coordinator::begin_operation() {
  ++session_.version;
  ++operation_count_;
  session_.pending_operations.insert(allocate_operation_number());
  return last_operation_number_;
}

uint64_t Coordinator::allocate_operation_number() {
  if (has_predecessor_) last_operation_number_ = std::max(last_operation_number_, restart_operation_number_);
  raise_number_bound(++last_operation_number_);
  return last_operation_number_;
}

// The bound stays a step ahead, because a standby gets it later. As microseconds, two steps are less than a
// start takes, so a session that has lost its journal still continues above them.
void Coordinator::raise_number_bound(uint64_t used_number) {
  constexpr uint64_t kStep = 1 << 13;
  if (used_number + kStep > number_bound_) on_number_bound_(number_bound_ = used_number + 2 * kStep);
}

void Coordinator::end_operation(uint64_t number) {
  ++session_.version;
  session_.pending_operations.erase(number);
}

void Coordinator::save_job_history(std::string history) {
  if (history == roster_.get_job_history() || is_exiting_) return;
  roster_.set_job_history(std::move(history));
  saver_.start_save();
}

void Coordinator::add_group(uint64_t group) {
  ++session_.version;
  session_.open_groups.insert(group);
  retained_groups_.erase(group);
}

void Coordinator::retain_earlier_groups(bool should_retain) {
  ++session_.version;
  session_.open_groups -= std::exchange(retained_groups_, {});
  if (should_retain)
    retained_groups_ = RangeSet::from_range(1, restart_operation_number_) - session_.open_groups;
  session_.open_groups |= retained_groups_;
}

void Coordinator::remove_group(uint64_t group) {
  ++session_.version;
  session_.open_groups.erase(group);
  upload_groups_.erase(group);
}

Deadlines Coordinator::compute_deadlines(Duration timeout, bool skips_stragglers) {
  const Duration margin = std::min<Duration>(std::clamp<Duration>(timeout / 20, 20ms, 500ms), timeout / 12);
  // The scheduling delays of this process and of the caller do not shrink with the timeout.
  const Duration caller_margin = std::max(margin, std::min<Duration>(100ms, timeout / 5));
  const TimePoint end = get_time() + timeout - caller_margin;
  return {.timeout = timeout, .node = end - margin, .end = end, .skips_stragglers = skips_stragglers};
}

GatherId Coordinator::start_exchange(Exchange exchange) {
  const GatherId id = next_id_++;
  if (exchange.on_start) exchange.on_start(id);
  // Invariant: a `skipped` node is sent nothing, so a write is certain to have failed there. An expired
  // operation has left its group's queue out of order, and must not overtake the running one.
  const bool has_expired = get_time() >= exchange.deadlines.end;
  RangeSet targets = exchange.targets;
  for (PartialResult& result : std::exchange(exchange.known_results, {})) {
    targets -= result.covered;
    results_.push_back({id, std::move(result)});
  }
  const bool is_health_check = exchange.is_health_check();
  RangeSet skipped = has_expired       ? targets
                     : is_health_check ? RangeSet()
                                       : targets & roster_.get_failed_daemons();
  // A write, and `resume` above all, waits for no suspect node.
  const bool may_await_suspects = !has_expired && !exchange.deadlines.skips_stragglers && !exchange.expiry &&
                                  !std::holds_alternative<WriteOperation>(exchange.body) &&
                                  !std::holds_alternative<ShutdownOperation>(exchange.body);
  RangeSet suspects;
  if (may_await_suspects)
    suspects = skipped & detector_.find_awaited_suspects(exchange.deadlines.timeout, get_time());
  skipped -= suspects;
  targets -= skipped;
  if (targets.empty()) {
    results_.push_back({.id = id, .is_last = true});
  } else {
    const double node_fraction = static_cast<double>(targets.size()) /
                                 static_cast<double>(std::max(targets.size(), roster_.get_nodes().size()));
    if (exchange.opens_upload) upload_groups_.insert(exchange.operation_number);
    const bool is_upload = exchange.opens_upload || upload_groups_.contains(get_group(exchange.body));
    const Duration write_pause = write_pauses_.begin_operation(
        id, {exchange.body, node_fraction, exchange.deadlines.end, is_upload}, get_time());
    environment_.pause_background_messages(write_pauses_.get_pause_end());
    const Operation operation{session_, exchange.operation_number, std::move(exchange.body), write_pause,
                              is_upload};
    // The gather keeps this route, so a retry cannot reach a node server that has replaced the first target.
    GatherRequest request{.operation = encode_value(operation),
                          .route = route_,
                          .targets = std::move(targets),
                          .arguments = std::move(exchange.arguments),
                          .node_deadline = exchange.deadlines.node,
                          .skips_stragglers = exchange.deadlines.skips_stragglers,
                          .expiry = exchange.expiry};
    request.classify_operation(operation);
    router_.start_gather(id, std::move(request));
  }
  const TimerId timer = start_timer(exchange.deadlines.end, [this, id] { finish_exchange(id); });
  exchanges_[id] = std::make_shared<ActiveExchange>(ActiveExchange{std::move(exchange),
                                                                   {.skipped = std::move(skipped)},
                                                                   timer,
                                                                   roster_.get_plan_number(),
                                                                   std::move(suspects)});
  return id;
}

void Coordinator::apply_result(ResultEvent event) {
  const auto position = exchanges_.find(event.id);
  if (position == exchanges_.end()) return;
  const std::shared_ptr<ActiveExchange> active = position->second;  // `on_state` may cancel the exchange.
  Coverage& coverage = active->coverage;
  Status invariant = add_covered_nodes(coverage.covered, event.result);
  if (invariant && !active->exchange.targets.includes(event.result.covered)) {
    invariant = make_violation("a result covers a node that is not a target");
  }
  if (!invariant) {
    coverage = make_violated_coverage(active->exchange.targets, invariant.error());
    return finish_exchange(event.id);
  }
  coverage.unreachable |= event.result.unreachable;
  coverage.unreachable |= event.declined;
  roster_.record_replies(event.result.covered, active->plan_number);
  detector_.record_responses(event.result.covered);
  // Invariant: a reply refutes the parent's report. The node's lateness restarts at 0, and `record_faults`
  // leaves it there.
  if (const RangeSet refuted = roster_.get_unconfirmed_faults() & event.result.covered; !refuted.empty())
    detector_.record_stragglers({.late = refuted}, {});
  if (!event.result.unreachable.empty()) {
    roster_.record_unreachable(event.result.unreachable, active->plan_number);
    apply_health_report();
  }
  for (Failure& failure : event.result.failures) add_failure(coverage.failures, std::move(failure));
  const Exchange& exchange = active->exchange;
  if (event.result.first_read && exchange.on_first_read)
    exchange.on_first_read(std::move(*event.result.first_read));
  if (event.result.state && (exchange.on_state || exchange.on_covered_state)) {
    const Status status = exchange.on_state
                              ? exchange.on_state(*event.result.state)
                              : exchange.on_covered_state(event.result.covered, *event.result.state);
    if (!status) add_failure(coverage.failures, {.error = status.error(), .nodes = event.result.covered});
  }
  event.is_last ? finish_exchange(event.id) : expire_stragglers(event.id);
}

void Coordinator::finish_exchange(GatherId id) {
  const auto position = exchanges_.find(id);
  if (position == exchanges_.end()) return;
  const std::shared_ptr<ActiveExchange> active = position->second;
  cancel_exchange(id);
  active->exchange.on_done(std::move(active->coverage));
}

void Coordinator::cancel_exchange(GatherId id) {
  const auto entry = exchanges_.extract(id);
  if (entry.empty()) return;
  cancel_timer(entry.mapped()->deadline_timer);
  stragglers_.erase(id);
  if (const TimePoint now = get_time(); write_pauses_.end_operation(id, now)) {
    environment_.pause_background_messages(write_pauses_.get_pause_end());
    send_pause_limit(environment_, router_.get_peers(), *route_, {write_pauses_.get_pause_end() - now});
  }
  router_.cancel_gather(id);
}

std::optional<ExchangeProgress> Coordinator::find_exchange(GatherId id) const {
  const auto position = exchanges_.find(id);
  if (position == exchanges_.end()) return std::nullopt;
  const ActiveExchange& active = *position->second;
  return ExchangeProgress{active.exchange.deadlines, active.find_awaited_nodes(), active.coverage.failures};
}

Coordinator::TimerId Coordinator::start_timer(TimePoint time, std::function<void()> on_expiry) {
  const TimerId id{time, next_id_++};
  timers_.emplace(id, std::move(on_expiry));
  update_wakeup();
  return id;
}

Counters Coordinator::get_counters() const {
  const RouterCounters& router = router_.get_counters();
  return {{"epoch", session_.epoch},
          {"open_groups", session_.open_groups.size() - retained_groups_.size()},
          {"pending_operations", session_.pending_operations.size()},
          {"operations", operation_count_},
          {"tree_plans", roster_.get_plan_number()},
          {"received_bytes", received_byte_count_},
          {"front_end_hedges", router.hedge_count},
          {"front_end_retries", router.retry_count},
          {"front_end_discarded_replies", router.discarded_reply_count}};
}

}  // namespace tgfs
