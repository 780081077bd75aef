#include "protocol/overlay/child_daemon.h"

#include <algorithm>
#include "base/common/event_log.h"
#include "protocol/overlay/route.h"

namespace tgfs {
namespace {

// A node that has shut down serves nothing, so it exits even if its front end has crashed before the Exit.
// This exceeds the timeout of the ShutdownOperation, whose retries it must answer.
constexpr Duration kExitDelay = std::chrono::seconds(5);
// A request keeps this fraction of its time limit, because a parent's clock that has stopped looks like a
// delay.
constexpr int kMinTimeLimitDivisor = 8;

bool is_open_for_writing(const OperationBody& body) {
  if (const auto* pin = std::get_if<PinOperation>(&body)) return pin->mode != OpenMode::kRead;
  const auto* open = std::get_if<OpenOperation>(&body);
  return open != nullptr && open->mode.value_or(OpenMode::kRead) != OpenMode::kRead;
}

}  // namespace

ChildDaemon::ChildDaemon(Environment& environment, DaemonConfig config)
    : environment_(environment), config_(std::move(config)) {}

void ChildDaemon::handle_message(LinkId link, std::string_view bytes) {
  auto message = decode_value<Message>(bytes);
  if (!message) {
    reject_link(link, message.error());
  } else if (witness_ && witness_->handle_join_answer(link)) {
    // The front end has learned of this daemon. Its own joins decide on its admission.
  } else if (const auto* reply = std::get_if<JoinReply>(&*message); reply != nullptr && link == join_link_) {
    handle_join_reply(*reply);
  } else if (const auto* batch = std::get_if<JoinReplyBatch>(&*message);
             batch != nullptr && link == join_link_) {
    if (!batch->replies.empty()) handle_join_reply(batch->replies.back());
  } else if (const auto* report = std::get_if<ContactReport>(&*message);
             report != nullptr && link == join_link_) {
    redirect_join(report->front_end_address);
  } else if (!handle_child_message(link, *message)) {
    handle_parent_message(link, *message);
  }
  update_wakeup();
}

void ChildDaemon::handle_join_reply(const JoinReply& reply) {
  if (reply.offered_generation != 0) {
    // Invariant: the generation is fixed from the admission on. An offer that answers a delayed Join would
    // otherwise let this daemon replace its own replacement.
    if (!has_been_admitted_ && reply.offered_generation > generation_) {
      generation_ = reply.offered_generation;
      replaced_incarnation_ = reply.replaced_incarnation;
    }
    return send_join();
  }
  if (reply.refusal && reply.is_temporary) {
    join_failure_ = reply.refusal->message;
    if (config_.on_temporary_refusal) config_.on_temporary_refusal(*reply.refusal);
    return close_join_link();
  }
  if (reply.refusal) return exit_with_error(*reply.refusal);
  if (generation_ == 0) generation_ = reply.first_generation;
  if (has_been_admitted_) log_event("joined the front end again");
  record_contact();
}

void ChildDaemon::handle_parent_message(LinkId link, Message& message) {
  if (auto* request = std::get_if<Request>(&message)) {
    if (!accept_parent(link, request->incarnation) || request->targets.empty()) return;
    auto operation = decode_value<Operation>(request->operation);
    if (!operation) return reject_link(link, operation.error());
    if (!accept_session(link, operation->session)) return;
    if (std::holds_alternative<HealthCheckOperation>(operation->body) && config_.identity.role == Role::kNode)
      return send_message(environment_, link, Reply{request->attempt, {.covered = request->targets}});
    // Invariant: a request runs only while its operation is pending in the newest session state. A paused
    // relay can deliver a write after its caller has the result and a later write has taken effect here.
    const bool is_in_order = session_.is_pending(operation->session.epoch, operation->number);
    if (!is_in_order) return;
    if (std::holds_alternative<ShutdownOperation>(operation->body) && config_.identity.role == Role::kNode)
      exit_time_ = environment_.get_time() + kExitDelay;
    if (prepare_clock(link, *request, operation->body)) {
      start_request(link, *request, *operation);
    } else if (accept_route(link, *request)) {
      parent_clocks_[link].hold_request(std::move(*request), environment_.get_time());
      send_clock_query(link);
    }
  } else if (const auto* clock = std::get_if<ClockReply>(&message)) {
    handle_clock_reply(link, *clock);
  } else if (auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    if (!accept_parent(link, heartbeat->incarnation)) return;
    delays_[link].record_message(heartbeat->send_time, environment_.get_time());
    if (heartbeat->is_orphaned) {
      join_suppression_time_ = environment_.get_time() + config_.timing.rejoin_timeout / 2;
    } else if (!accept_session(link, heartbeat->session)) {
      heartbeat->plan.roster = plan_.roster;  // A relay passes the plan on to its children.
    } else if (heartbeat->plan.version >= plan_.version) {
      plan_ = heartbeat->plan;
      if (generation_ == 0) generation_ = plan_.first_generation;
      front_end_link_ = plan_.is_relayed ? kNoLink : link;
    }
    handle_heartbeat(link, *heartbeat);
  } else if (const auto* answers = std::get_if<QueryReply>(&message)) {
    handle_answers(link, *answers);
  } else if (const auto* exit = std::get_if<Exit>(&message)) {
    if (!accept_parent(link, exit->incarnation)) return;
    prepare_exit(exit);
    environment_.request_exit({});
  } else if (std::holds_alternative<ContactQuery>(message)) {
    send_contact_report(link);
  } else if (const auto* frame = std::get_if<StandbyFrame>(&message)) {
    if (!witness_)
      witness_ = std::make_unique<Witness>(environment_, config_.identity.incarnation, config_.budget);
    witness_->handle_frame(link, frame->bytes);
  } else if (std::holds_alternative<Join>(message)) {
    const std::string cause = fmt::format("the address to join is that of '{}'; the front end's is {}",
                                          config_.identity.name, config_.join_address);
    send_message(environment_, link, JoinReply{Error{EINVAL, cause}});
  } else if (!std::holds_alternative<JoinReplyBatch>(message)) {
    reject_link(link, {EPROTO, "unexpected message"});
  }
}

bool ChildDaemon::prepare_clock(LinkId link, const Request& request, const OperationBody& body) {
  if (!request.expiry && !is_open_for_writing(body)) return true;
  ParentClock& clock = parent_clocks_[link];
  const Duration time_limit = request.expiry ? *request.expiry - request.send_time : request.time_limit;
  if (!clock.needs_sample(request, time_limit, environment_.get_time())) return true;
  // The writes that follow an open then need no round trip of their own.
  if (!request.expiry) send_clock_query(link);
  // A renewal must not wait behind the write that needs it.
  return !request.expiry ||
         (std::holds_alternative<RenewalOperation>(body) && clock.convert_expiry(*request.expiry));
}

void ChildDaemon::send_clock_query(LinkId link) {
  send_message(environment_, link, ClockQuery{environment_.get_time().time_since_epoch()});
}

void ChildDaemon::handle_clock_reply(LinkId link, const ClockReply& reply) {
  for (ParentClock::HeldRequest& held : parent_clocks_[link].handle_reply(reply, environment_.get_time())) {
    held.request.operation = held.operation;
    Operation operation = decode_value<Operation>(held.operation).value();
    if (parent_clocks_.contains(link) && session_.is_pending(operation.session.epoch, operation.number))
      start_request(link, held.request, operation);
  }
}

void ChildDaemon::start_request(LinkId link, Request& request, Operation& operation) {
  if (request.expiry) request.expiry = parent_clocks_.at(link).convert_expiry(*request.expiry).value();
  const Duration delay = delays_[link].record_message(request.send_time, environment_.get_time());
  request.time_limit = std::max(request.time_limit - delay - environment_.get_round_trip_time(link),
                                request.time_limit / kMinTimeLimitDivisor);
  handle_request(link, request, operation);
}

bool ChildDaemon::accept_parent(LinkId link, uint64_t incarnation) {
  // Invariant: an operation reaches one incarnation of a node. A successor at the same address has an empty
  // ledger, and would apply a retried write again.
  if (incarnation != config_.identity.incarnation) {
    reject_link(link, {ESTALE, "the message is for another incarnation"});
    return false;
  }
  return true;
}

bool ChildDaemon::accept_session(LinkId link, const SessionState& session) {
  if (session.is_superseded_by(session_.epoch, session_.front_end_id)) {
    if (session.front_end_address != session_.front_end_address) send_contact_report(link);
    return false;
  }
  // Invariant: a front end with an older roster than `plan_` gets no answer until a join has told it so.
  if (session.front_end_id != session_.front_end_id && session.known_roster_version < plan_.roster.version) {
    if (session.front_end_address != session_.front_end_address &&
        session.front_end_address != redirect_address_)
      redirect_join(session.front_end_address);
    return false;
  }
  record_contact();
  if (session_.update(session)) reconcile_session();
  return true;
}

void ChildDaemon::send_contact_report(LinkId link) {
  Duration silence = environment_.get_time() - (parent_loss_time_ - config_.timing.rejoin_timeout);
  // A front end that receives nothing can go on sending.
  if (front_end_link_ != kNoLink && environment_.is_host_silent(front_end_link_))
    silence = std::max(silence, config_.timing.suspect_timeout);
  send_message(environment_, link,
               ContactReport{silence, session_.epoch, session_.front_end_address, config_.identity.address});
}

void ChildDaemon::redirect_join(const std::string& address) {
  close_join_link();
  // Two standbys name each other, so only the first redirection is followed at once.
  const std::string previous_address = std::exchange(redirect_address_, address);
  if (previous_address != address) join_link_count_ = 0;
  if (!previous_address.empty()) return;
  next_join_time_ = join_suppression_time_ = environment_.get_time();
}

const std::string& ChildDaemon::choose_join_address() {
  const bool is_even = join_link_count_++ % 2 == 0;
  if (!redirect_address_.empty() && is_even) return redirect_address_;
  if (!session_.standby_address.empty() && !is_even) return session_.standby_address;
  return session_.front_end_address.empty() ? config_.join_address : session_.front_end_address;
}

void ChildDaemon::send_to_parents(const Message& message) {
  for (const auto& [link, delay] : delays_) send_message(environment_, link, message);
}

void ChildDaemon::reject_link(LinkId link, const Error& error) {
  log_event("refused a message: {}", error.message);
  environment_.close_link(link);
  delays_.erase(link);
  parent_clocks_.erase(link);
  if (link == join_link_) join_link_ = kNoLink;
  release_link(link, error);
}

void ChildDaemon::handle_link_closed(LinkId link, const Error& error) {
  delays_.erase(link);
  parent_clocks_.erase(link);
  if (witness_) witness_->handle_link_closed(link);
  if (link == join_link_) {
    join_link_ = kNoLink;
    join_failure_ = error.message;
    // After the admission, such a peer is another session that has taken the port of a crashed front end.
    if (!has_been_admitted_ && !is_joining_through_relay_ &&
        (error.code == EKEYREJECTED || error.code == EPROTONOSUPPORT))
      exit_with_error(error);
  } else {
    if (link == front_end_link_)
      next_join_time_ =
          std::min(next_join_time_, environment_.get_time() + config_.timing.get_top_level_join_interval());
    release_link(link, error);
  }
  update_wakeup();
}

void ChildDaemon::advance_time() {
  if (environment_.get_time() >= exit_time_) {
    log_event("the session has ended, but no parent has requested the exit");
    exit_time_ = kNever;
    return environment_.request_exit({});
  }
  if (environment_.get_time() >= next_join_time_) try_join();
  if (witness_ && environment_.get_time() >= witness_->get_join_time()) witness_->send_join(build_join());
  run_timers();
  update_wakeup();
}

void ChildDaemon::update_wakeup() {
  environment_.set_wakeup(
      std::min({finish_event(), next_join_time_, exit_time_, witness_ ? witness_->get_join_time() : kNever}));
}

void ChildDaemon::record_contact() {
  // A parent's message also proves the admission, and can overtake the reply to the join.
  if (is_joining_through_relay_ && !has_been_admitted_)
    log_event("joined through the relay at {}", config_.join_relay_address);
  if (should_keep_join_link()) join_link_ = kNoLink;
  close_join_link();
  if (!std::exchange(has_been_admitted_, true) && config_.on_join) config_.on_join(replaced_incarnation_);
  parent_loss_time_ = environment_.get_time() + config_.timing.rejoin_timeout;
  next_join_time_ = parent_loss_time_;
  join_interval_ = {};
  orphaned_time_ = {};
  join_link_count_ = 0;
  redirect_address_.clear();
}

void ChildDaemon::try_join() {
  const Timing& timing = config_.timing;
  orphaned_time_ += join_interval_;
  join_link_age_ += join_interval_;
  if (orphaned_time_ >= timing.orphan_timeout) {
    exit_with_error(
        {ETIMEDOUT, fmt::format("no contact with the front end at {} for {}: {}", config_.join_address,
                                format_duration(timing.orphan_timeout), join_failure_)});
    return;
  }
  if (environment_.get_time() >= parent_loss_time_) handle_parent_loss();
  const bool is_top_level = front_end_link_ != kNoLink;
  if ((is_top_level || is_joining_through_relay_ || !session_.standby_address.empty() ||
       !redirect_address_.empty()) &&
      join_link_age_ > 2 * timing.get_top_level_join_interval() && environment_.is_host_silent(join_link_))
    close_join_link();
  if (join_link_age_ > (is_joining_through_relay_ ? timing.relayed_join_timeout : 2 * timing.rejoin_timeout))
    close_join_link();
  if (join_link_ == kNoLink && (is_top_level || environment_.get_time() >= join_suppression_time_)) {
    // Only the first attempt goes through the relay.
    is_joining_through_relay_ = !config_.join_relay_address.empty() && next_join_time_ == TimePoint{};
    join_link_ = environment_.open_link(is_joining_through_relay_ ? config_.join_relay_address
                                                                  : choose_join_address());
    join_link_age_ = {};
    send_join();
  } else if (join_link_ != kNoLink && is_joining_through_relay_ &&
             join_link_age_ >= timing.heartbeat_interval) {
    // A join is lost if a link above the relay closes, as when a new plan moves that relay during the launch.
    send_join();
  }
  // The longest interval differs between daemons, which spreads their attempts.
  const Duration shortest = timing.rejoin_timeout / 32;
  const Duration longest = shortest * (16 + static_cast<int>(config_.identity.incarnation % 8));
  join_interval_ =
      is_top_level ? timing.get_top_level_join_interval() : std::clamp(2 * join_interval_, shortest, longest);
  next_join_time_ = environment_.get_time() + join_interval_;
}

// A parent on another host connects by itself, which shows at the launch whether a firewall prevents that.
bool ChildDaemon::should_keep_join_link() const {
  return is_joining_through_relay_ && config_.identity.role == Role::kNode &&
         !config_.identity.preferred_parent.empty() &&
         get_host(config_.join_relay_address) == get_host(config_.identity.address);
}

Join ChildDaemon::build_join() const {
  return {.identity = config_.identity,
          .generation = generation_,
          .has_been_admitted = has_been_admitted_,
          .epoch = session_.epoch,
          .front_end_id = session_.front_end_id,
          .plan = plan_,
          .front_end_address = session_.front_end_address,
          .standby_address = session_.standby_address};
}

void ChildDaemon::send_join() {
  const Join join = build_join();
  // A repeated join can arrive when the relay already uses the link, and must not offer it again.
  const bool offers_link = should_keep_join_link() && join_link_age_ == Duration{};
  send_message(environment_, join_link_,
               is_joining_through_relay_ ? Message(JoinBatch{{join}, offers_link}) : join);
}

void ChildDaemon::close_join_link() {
  if (join_link_ != kNoLink) environment_.close_link(std::exchange(join_link_, kNoLink));
}

void ChildDaemon::exit_with_error(Error error) {
  next_join_time_ = kNever;
  prepare_exit(nullptr);
  environment_.request_exit(tl::unexpected(std::move(error)));
}

}  // namespace tgfs
