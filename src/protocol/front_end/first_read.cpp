#include "protocol/front_end/first_read.h"

#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr size_t kMaxReadPathCount = 1024;
// Holds the few stacks of a real node of a hung job. See journal/one-round-trip.md.
constexpr uint64_t kMinAttachedBytes = 8 << 10;
// How long a sample awaits a read call that is in time at its client, but delayed in tgfs or in the network.
constexpr Duration kMaxRetentionDuration = std::chrono::seconds(1);

// Returns the file's name if `path` names one generated file of ranks. A group below `proc/` may include the
// caller, which a node recognizes only by the descriptor that it waits on.
std::string_view find_rank_file_name(const Path& path) {
  if (classify_path(path) != PathKind::kGeneratedFile) return {};
  if (!is_merged_path(path) && !has_literal_component(path, 2, kJobsDirectory)) return {};
  const PathComponent& file = path.components.back();
  if (file.is_selector || has_expression_directory(path, path.components.size() - 2)) return {};
  return file.text;
}

// A stack file is opened in order to be read, and a read that nobody uses changes no later one.
bool is_rank_stack_file(const Path& path) { return is_stack_file_name(find_rank_file_name(path)); }

// The nodes have read all their matches, so each of those must be a member.
bool matches_membership(const FirstRead& read, const Membership& membership) {
  return membership.selections.empty() && std::ranges::all_of(read.results, [&](const PartialResult& result) {
           return membership.nodes.includes(result.covered);
         });
}

// Returns false if the collector of `read` can't take the state of `result`.
bool collect_state(FirstRead& read, const FirstReadResult& result) {
  const std::string_view state = result.state.value();
  uint64_t member_count = 0;
  for (const Range& nodes : result.covered.get_ranges()) {
    const Range indexes = read.membership->table.get_indexes(nodes);
    member_count += indexes.end - indexes.begin;
  }
  const uint64_t other_bytes = read.memory->size() - read.collector->count_overhead_bytes();
  return has_few_contents(state.size(), member_count) && read.collector->try_add_states({&state, 1}) &&
         read.memory->resize(other_bytes + read.collector->count_overhead_bytes());
}

}  // namespace

bool is_shareable_path(const Path& path) {
  return path.get_selector_count() > 0 && (is_rank_stack_file(path) || find_rank_file_name(path) == "status");
}

void FirstRead::publish_report(const Result<Report>& result, TimePoint now) {
  report = result;
  // A later caller has a later deadline, by which the cause of a failure may have ended.
  if (!result || result->member_error) report_expiry = now + kMaxFirstReadDelay;
  for (const Callback<Report>& on_done : std::exchange(waiting_callers, {})) on_done(result);
}

FirstReadRequest FirstRead::make_request(uint64_t target_count) const {
  FirstReadRequest sent = request;
  if (is_cold)
    sent.max_attached_bytes =
        std::max(kMinAttachedBytes, kMaxAttachedBytes / std::max<uint64_t>(target_count, 1));
  return sent;
}

void FirstRead::add_result(FirstReadResult result) {
  for (std::string& content : result.contents) {
    const Digest digest = compute_digest(content);
    if (!cache.find_content(digest)) cache.add_content(digest, make_bytes(std::move(content)));
  }
  is_beyond_budget |= !memory->grow(result.state ? result.state->size() : 0);
  if (collector && result.state && (is_beyond_budget || !collect_state(*this, result))) collector.reset();
  if (!is_beyond_budget) results.push_back(widen_result(std::move(result)));
}

bool FirstRead::is_ready() const {
  uint64_t node_count = 0;
  for (const PartialResult& result : results) node_count += result.covered.size();
  return holder_count > 1 && !has_started && node_count == membership->nodes.size();
}

std::vector<PartialResult> FirstRead::take_results() {
  has_started = true;
  memory->force_size(0);
  return std::exchange(results, {});
}

std::shared_ptr<FirstRead> FirstReads::begin_read(const Path& path, OpenMode mode,
                                                  const std::shared_ptr<Filter>& filter) {
  const GroupOptions& options = path.options;
  // The range of a single real file is not known before its read.
  const bool is_requested = options.is_read_at_open && (path.get_selector_count() > 0 ||
                                                        classify_path(path) == PathKind::kGeneratedFile);
  if (mode != OpenMode::kRead || (!is_requested && (pending_write_count_ > 0 || !is_rank_stack_file(path)))) {
    return nullptr;
  }
  discard_overdue_reads();
  const TimePoint node_deadline = coordinator_.compute_deadlines(options.timeout).node;
  const Duration time_limit = node_deadline - coordinator_.get_time();
  auto read = std::make_shared<FirstRead>(
      FirstRead{.request = {coordinator_.begin_operation(), time_limit, options.range, options.filter},
                .node_deadline = node_deadline,
                .epoch = coordinator_.get_session().epoch,
                .write_count = is_requested ? std::nullopt : std::optional(write_count_),
                .memory = std::make_unique<MemoryReservation>(resources_.budget, MemoryUse::kRead),
                .cache = resources_.cache,
                .is_cold = record_path(path),
                .filter = filter});
  if (!read->is_cold && is_merged_path(path)) {
    read->membership->table.offsets = previous_offsets_;
    read->collector = filter->create_collector(read->membership->table, options.max_bytes);
    read->collector->set_parallel_runner(resources_.run_tasks);
  }
  return read;
}

std::shared_ptr<const Membership> FirstReads::share_membership(FirstRead* read, Membership membership) {
  if (read == nullptr) return std::make_shared<const Membership>(std::move(membership));
  // Invariant: labels are used only under the offsets of the group's own members.
  if (read->membership->table.offsets != membership.table.offsets) {
    read->collector.reset();
    // A tool reads a few ranks between its reads of the job.
    if (membership.nodes.size() > previous_offsets_.size() / 2) previous_offsets_ = membership.table.offsets;
  }
  // An unused collector may be of a filter that needs the members' names from its start.
  if (read->collector && read->collector->count_members().value_or(0) == 0) read->collector.reset();
  *read->membership = std::move(membership);
  return read->membership;
}

bool FirstReads::record_path(const Path& path) {
  if (read_paths_.size() == kMaxReadPathCount) read_paths_.clear();
  return read_paths_.insert(compute_digest(format_components(path) + encode_value(path.options.filter)))
      .second;
}

void FirstReads::store_read(GroupHandle handle, std::shared_ptr<FirstRead> read, const Membership& membership,
                            Duration timeout, uint64_t ended_write_count) {
  if (!read || read->is_beyond_budget || !matches_membership(*read, membership)) return;
  if (read->write_count.value_or(ended_write_count) != ended_write_count) return;
  ++read->holder_count;
  const TimePoint now = coordinator_.get_time();
  const TimePoint expiry =
      now +
      (read->write_count ? std::clamp(timeout / 4, kMaxFirstReadDelay, kMaxRetentionDuration) : timeout);
  stored_reads_[handle] = {std::move(read),
                           coordinator_.start_timer(expiry, [this, handle] { discard_stored_read(handle); }),
                           now};
}

void FirstReads::set_read_delay(GroupHandle handle, Duration delay) {
  if (const auto position = stored_reads_.find(handle); position != stored_reads_.end())
    position->second.read_delay = delay;
}

void FirstReads::discard_overdue_reads() {
  if (resources_.budget->get_used_bytes() <= resources_.budget->get_limit_bytes() / 4 * 3) return;
  std::vector<GroupHandle> handles;
  for (const auto& [handle, stored] : stored_reads_) {
    if (stored.read->write_count && coordinator_.get_time() - stored.store_time > kMaxFirstReadDelay)
      handles.push_back(handle);
  }
  for (const GroupHandle handle : handles) discard_stored_read(handle);
}

void FirstReads::discard_read(const std::shared_ptr<FirstRead>& read) {
  if (read && --read->holder_count == 0 && !read->has_started)
    coordinator_.end_operation(read->request.number);
}

std::shared_ptr<FirstRead> FirstReads::take_read(GroupHandle handle, const ReadOperation& operation) {
  const auto position = stored_reads_.find(handle);
  if (position == stored_reads_.end()) return nullptr;
  const StoredRead& stored = position->second;
  const TimePoint now = coordinator_.get_time();
  // Invariant: this is no less than the time from the open's return to the read's call.
  const bool is_immediate = stored.read_delay.value_or(now - stored.store_time) <= kMaxFirstReadDelay;
  // The timer may be overdue, if this process was paused.
  const bool has_expired = now > stored.expiry_timer.first ||
                           (!is_immediate && (stored.read->write_count || now > stored.read->report_expiry));
  std::shared_ptr<FirstRead> read = remove_read(handle);
  // Invariant: a read shows every write that returned before its call. The sample may precede a write that
  // was pending at the start of the open, or was issued after it.
  const bool is_valid = !has_expired && read->write_count.value_or(write_count_) == write_count_ &&
                        read->epoch == coordinator_.get_session().epoch &&
                        read->request.range == operation.range && read->request.filter == operation.filter;
  if (is_valid) return read;
  discard_read(read);
  return nullptr;
}

std::shared_ptr<FirstRead> FirstReads::remove_read(GroupHandle handle) {
  auto entry = stored_reads_.extract(handle);
  if (entry.empty()) return nullptr;
  coordinator_.cancel_timer(entry.mapped().expiry_timer);
  return std::move(entry.mapped().read);
}

void FirstReads::record_write_start() {
  ++write_count_;
  ++pending_write_count_;
}

}  // namespace tgfs
