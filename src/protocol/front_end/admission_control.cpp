#include "protocol/front_end/admission_control.h"

#include "protocol/front_end/node_probe.h"

namespace tgfs {
namespace {

// The front end's own work for an operation is about that of asking this many nodes.
constexpr uint64_t kMinCost = 16;
constexpr Duration kProbeDelay = std::chrono::milliseconds(50);
// Fewer batches in flight make each larger, which serves more calls for the same work of the nodes.
constexpr uint64_t kBatchCostFactor = 2;
constexpr Duration kBatchProbeDelay = std::chrono::milliseconds(250);

uint64_t get_cost(const RangeSet& targets) { return std::max(targets.size(), kMinCost); }

}  // namespace

size_t AdmissionControl::select_lane(const AdmissionRequest& request) const {
  const uint64_t max_small_count =
      std::max(limits_.max_small_node_count, coordinator_.get_roster().get_nodes().size() / 16);
  return (request.is_metadata ? 2 : 0) + (request.targets.size() <= max_small_count ? 1 : 0);
}

bool AdmissionControl::has_space(size_t lane, const RangeSet& targets) const {
  const uint64_t window_size =
      std::max(limits_.min_window_size, 2 * coordinator_.get_roster().get_nodes().size());
  const uint64_t running_cost = lanes_.at(lane).running_cost;
  return running_cost == 0 || running_cost + get_cost(targets) <= window_size;
}

std::optional<AdmissionControl::Ticket> AdmissionControl::try_admit(const AdmissionRequest& request) {
  const size_t lane = select_lane(request);
  if (has_waiting_request(lane) || !has_space(lane, request.targets)) return std::nullopt;
  add_running(next_ticket_, lane, request.targets);
  return next_ticket_++;
}

AdmissionControl::Ticket AdmissionControl::enqueue_request(AdmissionRequest request,
                                                           Callback<Ticket> on_admit) {
  ++delayed_count_;
  const Ticket ticket = next_ticket_++;
  const size_t lane = select_lane(request);
  const auto position = lanes_.at(lane).queue.push_item(ticket, request.client_id, get_cost(request.targets));
  auto refuse_request = [this, ticket, lane, timeout = request.timeout] {
    ++refused_count_;
    const WaitingRequest refused = take_waiting(ticket);
    schedule_start(lane);
    refused.on_admit(make_error(EBUSY,
                                "the session is overloaded: the call waited for other calls for two thirds "
                                "of its timeout of {}",
                                format_duration(timeout)));
  };
  waiting_[ticket] = {
      lane, std::move(request.targets), std::move(on_admit), position,
      coordinator_.start_timer(request.call_time + request.timeout * 2 / 3, std::move(refuse_request))};
  schedule_start(lane);
  return ticket;
}

void AdmissionControl::admit_request(AdmissionRequest request, Callback<Ticket> on_admit) {
  if (const auto ticket = try_admit(request)) return on_admit(*ticket);
  enqueue_request(std::move(request), std::move(on_admit));
}

void AdmissionControl::merge_ticket(Ticket running, Ticket waiting) {
  ++merged_count_;
  RunningOperation& operation = running_.at(running);
  uint64_t& running_cost = lanes_.at(operation.lane).running_cost;
  running_cost -= operation.cost;
  operation.targets |= take_waiting(waiting).targets;
  operation.cost = kBatchCostFactor * get_cost(operation.targets);
  running_cost += operation.cost;
  coordinator_.cancel_timer(operation.probe_timer);
  schedule_probe(running, kBatchProbeDelay);
}

// A probe may have released the ticket already.
void AdmissionControl::release_ticket(Ticket running) {
  const auto entry = running_.extract(running);
  if (entry.empty()) return;
  const RunningOperation& operation = entry.mapped();
  coordinator_.cancel_timer(operation.probe_timer);
  if (operation.probe) coordinator_.finish_exchange(*operation.probe);
  lanes_.at(operation.lane).running_cost -= operation.cost;
  schedule_start(operation.lane);
}

void AdmissionControl::add_running(Ticket ticket, size_t lane, RangeSet targets) {
  const uint64_t cost = get_cost(targets);
  lanes_.at(lane).running_cost += cost;
  running_[ticket] = {lane, std::move(targets), cost};
  schedule_probe(ticket, kProbeDelay);
}

AdmissionControl::WaitingRequest AdmissionControl::take_waiting(Ticket ticket) {
  WaitingRequest request = std::move(waiting_.extract(ticket).mapped());
  coordinator_.cancel_timer(request.refusal_timer);
  lanes_.at(request.lane).queue.erase_item(request.position);
  return request;
}

void AdmissionControl::schedule_start(size_t lane) {
  if (!has_waiting_request(lane) || std::exchange(lanes_.at(lane).has_start_timer, true)) return;
  coordinator_.start_timer(coordinator_.get_time(), [this, lane] { start_first_waiting(lane); });
}

void AdmissionControl::start_first_waiting(size_t lane) {
  lanes_.at(lane).has_start_timer = false;
  if (!has_waiting_request(lane)) return;
  const Ticket ticket = lanes_.at(lane).queue.get_first_id();
  if (!has_space(lane, waiting_.at(ticket).targets)) return;
  WaitingRequest request = take_waiting(ticket);
  add_running(ticket, lane, std::move(request.targets));
  schedule_start(lane);
  request.on_admit(ticket);
}

// Invariant: an operation that waits for a stuck member or a hung node keeps no other waiting. It leaves the
// window once the nodes have processed its requests.
void AdmissionControl::schedule_probe(Ticket ticket, Duration delay) {
  running_.at(ticket).probe_timer = coordinator_.start_timer(coordinator_.get_time() + delay, [this, ticket] {
    RunningOperation& operation = running_.at(ticket);
    if (!has_waiting_request(operation.lane)) return schedule_probe(ticket, kProbeDelay);
    operation.probe =
        start_probe(coordinator_, operation.targets, [this, ticket] { release_ticket(ticket); });
  });
}

Counters AdmissionControl::get_counters() const {
  return {
      {"delayed_calls", delayed_count_}, {"batched_calls", merged_count_}, {"refused_calls", refused_count_}};
}

}  // namespace tgfs
