// The part of GroupManager that admits opens and reads, and runs their batches.
#include "protocol/front_end/group_manager.h"
#include "protocol/front_end/rank_selection.h"
#include "protocol/front_end/read_batch.h"
#include "protocol/front_end/sharing_key.h"
#include "protocol/front_end/targets.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

bool is_status_file(const Path& path) {
  return classify_path(path) == PathKind::kGeneratedFile &&
         has_literal_component(path, path.components.size() - 1, "status");
}

// Returns `path` without what distinguishes the opens of one batch.
Path make_batch_path(Path path) {
  path.components[kRankDepth] = {.is_selector = true, .text = "all"};
  path.options.quorum = {};
  return path;
}

bool can_batch_open(const Path& path) {
  return is_shareable_path(path) && path.components.size() == kRankDepth + 2 && find_selected_ranks(path) &&
         path.options.survey_kind == SurveyKind::kNone;
}

}  // namespace

Counters GroupManager::get_counters() const {
  Counters counters = admission_.get_counters();
  std::ranges::move(locator_.get_counters(), std::back_inserter(counters));
  return counters;
}

AdmissionRequest GroupManager::make_admission_request(const Path& path, bool is_lookup) {
  const GroupOptions& options = path.options;
  const auto location = options.needs_job_names() ? std::nullopt : locator_.locate_ranks(path);
  return {options.client_id, coordinator_.get_time() - options.lookup_duration, options.timeout,
          is_lookup || is_status_file(path),
          location ? location->nodes : select_targets(coordinator_.get_roster(), path)};
}

void GroupManager::submit_open(const Path& path, Callback<SharedOpen> on_done) {
  OpenBatches::Call call{.admission = make_admission_request(path, /*is_lookup=*/false),
                         .request = path,
                         .on_done = std::move(on_done)};
  if (!is_shareable_path(path)) return open_batches_.add_call(std::move(call));
  call.key = compute_sharing_key(path);
  call.admission.healthy_trip_duration =
      trip_durations_.estimate_duration(call.admission.targets.size(), path.options.timeout);
  call.batch_key = can_batch_open(path)
                       ? compute_sharing_key(make_batch_path(path), call.admission.is_metadata)
                       : call.key;
  // A call that has to wait for its admission meets its equals there.
  if (admission_.has_waiting_request(admission_.select_lane(call.admission)))
    return open_batches_.add_call(std::move(call));
  const SharedCall shared_call = call.admission.make_shared_call(call.key);
  Callback<SharedOpen> on_result = std::exchange(call.on_done, nullptr);
  shared_opens_.join_trip(
      shared_call,
      [this, call = std::move(call)](Callback<SharedOpen> on_open) mutable {
        call.on_done = std::move(on_open);
        open_batches_.add_call(std::move(call));
      },
      std::move(on_result));
}

// A batch carries no read: its callers wake up together, and would come too late for the sample.
void GroupManager::run_open_batch(const Result<AdmissionControl::Ticket>& ticket,
                                  std::vector<OpenBatches::Call> calls) {
  if (!ticket) return calls.front().on_done(forward_error(ticket));
  Path path = calls.front().request;
  path.options.lookup_duration =
      std::min(coordinator_.get_time() - calls.front().admission.call_time, path.options.timeout);
  const bool is_batch = calls.size() > 1;
  if (is_batch) {
    RangeSet ranks;
    for (const OpenBatches::Call& call : calls) ranks |= find_selected_ranks(call.request).value();
    path = replace_selected_ranks(make_batch_path(std::move(path)), ranks);
  }
  run_open(path, OpenMode::kRead, is_batch,
           [this, ticket = *ticket, calls = std::move(calls),
            start_time = coordinator_.get_time()](const Result<SharedOpen>& open) {
             admission_.release_ticket(ticket);
             // Other opens can await a stuck member or a hung file system.
             if (open && is_shareable_path(open->handle.path) && open->handle.path.options.where.empty())
               trip_durations_.record_open(open->handle.membership->nodes.size(),
                                           coordinator_.get_time() - start_time);
             if (calls.size() == 1) return calls.front().on_done(open);
             for (const OpenBatches::Call& call : calls) finish_batched_open(open, call);
           });
}

// Invariant: no call gets an error that another call's ranks may have caused. It is then run by itself.
void GroupManager::finish_batched_open(const Result<SharedOpen>& open, const OpenBatches::Call& call) {
  const Path& path = call.request;
  auto membership =
      open ? derive_membership(open->handle.membership, path.components[kRankDepth]) : std::nullopt;
  if (!membership) return open_batches_.add_call({call.admission, call.key, call.key, path, call.on_done});
  if (const Status status = check_quorum(path.options.quorum, *membership); !status)
    return call.on_done(forward_error(status));
  const auto memory = reserve_memory(resources_.budget, count_storage_bytes(*membership));
  if (!memory) return call.on_done(forward_error(memory));
  OpenHandle handle = open->handle;
  handle.path = path;
  handle.memory = attach_reservation(*memory, handle.memory);
  handle.membership = std::make_shared<const Membership>(std::move(*membership));
  call.on_done(SharedOpen{std::move(handle)});
}

void GroupManager::submit_read(const Path& path, ReadCall read, const std::optional<SharedCall>& shared_call,
                               Callback<Report> on_done) {
  const ReadParameters& parameters = read.parameters;
  const Membership& membership = *parameters.membership;
  ReadBatches::Call call{.admission = {path.options.client_id, read.call_time, path.options.timeout,
                                       is_status_file(path), membership.nodes}};
  if (shared_call) {
    call.batch_key = call.key = shared_call->key;
    call.admission.healthy_trip_duration = shared_call->healthy_trip_duration;
  }
  // The nodes retain the contents of a batch for longer, and a large read needs its own reservation first.
  if (shared_call && membership.source &&
      !resources_.large_reads.contains(parameters.key, coordinator_.get_time()))
    call.batch_key = compute_digest(encode_value(parameters.operation));
  call.request = std::move(read);
  const bool must_wait = admission_.has_waiting_request(admission_.select_lane(call.admission));
  auto add_call = [this, call = std::move(call)](Callback<Report> on_report) mutable {
    call.on_done = std::move(on_report);
    read_batches_.add_call(std::move(call));
  };
  // OperationQueues starts a second read of a queue only to join the round trip that the first one awaits.
  if (!shared_call || (must_wait && !shared_reads_.has_waiting_call(shared_call->key)))
    return add_call(std::move(on_done));
  shared_reads_.join_trip(*shared_call, std::move(add_call), std::move(on_done));
}

void GroupManager::run_read_batch(const Result<AdmissionControl::Ticket>& ticket,
                                  std::vector<ReadBatches::Call> calls) {
  if (calls.size() > 1) {
    std::vector<BatchedRead> reads;
    for (const ReadBatches::Call& call : calls)
      reads.push_back(
          {call.request.parameters, std::bind_front(&GroupManager::finish_batched_read, this, call)});
    return start_read_batch(coordinator_, resources_.budget, std::move(reads),
                            [this, ticket = *ticket] { admission_.release_ticket(ticket); });
  }
  auto& [parameters, options, render_deadline, call_time] = calls.front().request;
  if (!ticket) parameters.refusal = ticket.error();
  run_read(parameters, options, render_deadline,
           [this, ticket, on_done = std::move(calls.front().on_done)](Result<Report> report) {
             if (ticket) admission_.release_ticket(*ticket);
             on_done(std::move(report));
           });
}

void GroupManager::finish_batched_read(ReadBatches::Call call, std::vector<PartialResult> known_results,
                                       const std::function<void()>& on_end) {
  ReadCall& read = call.request;
  read.parameters.known_results = std::move(known_results);
  call.batch_key.reset();
  call.on_done = [on_end, on_done = std::move(call.on_done)](Result<Report> report) {
    on_end();
    on_done(std::move(report));
  };
  call.admission.targets =
      read.parameters.get_unknown_nodes() - coordinator_.get_roster().get_failed_daemons();
  if (!call.admission.targets.empty()) return read_batches_.add_call(std::move(call));
  run_read(read.parameters, read.options, read.render_deadline, call.on_done);
}

}  // namespace tgfs
