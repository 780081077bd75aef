#include "protocol/front_end/group_manager.h"

#include "base/common/control_command.h"
#include "base/common/parsing.h"
#include "filter/predicate.h"
#include "protocol/front_end/filter_call.h"
#include "protocol/front_end/pin_operation.h"
#include "protocol/front_end/report.h"
#include "protocol/front_end/sharing_key.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr Duration kGuessTimeout = std::chrono::milliseconds(200);
constexpr Duration kMaxRenderTime = std::chrono::seconds(1);

// The bookkeeping of one open group or pending operation, here and in each relay.
constexpr uint64_t kBookkeepingBytes = 16 << 10;

Status check_write(bool is_control, const WriteRequest& request) {
  if (request.data.size() > kMaxWriteBytes) {
    return make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, request.data.size());
  }
  if (!is_control) return {};
  const auto command = parse_control_command(request.data);
  return command ? Status{} : forward_error(command);
}

// A member that is a process pins its own files, and only `evidence`, `events` and `profile` keep state for a
// descriptor.
bool is_pinned_by_member(const Path& path, std::span<const std::string> relative_path) {
  if (relative_path.empty()) return true;
  const PathKind kind = classify_path(path);
  if (kind != PathKind::kControlFile && kind != PathKind::kGeneratedFile) return false;
  const std::string& name = relative_path.front();
  return relative_path.size() == 1 ? name != "evidence" && name != "events" && name != "profile"
                                   : is_expression_directory(name);
}

bool is_part_of_open(WriteMode mode) {
  return mode == WriteMode::kOpen || mode == WriteMode::kOpenExclusively || mode == WriteMode::kCheckAccess;
}

// The event loop expands one selector at a time, and frees it at once, so nothing stays reserved.
Status check_selector_memory(const Path& path, const std::shared_ptr<MemoryBudget>& budget) {
  uint64_t byte_count = 0;
  for (const PathComponent& component : path.components) {
    if (component.names) {
      // The estimate includes the parsed selector, which the caller has counted.
      const uint64_t expansion_bytes = component.names->estimate_expansion_bytes();
      byte_count = std::max(byte_count,
                            expansion_bytes - std::min(expansion_bytes, estimate_path_bytes(component.text)));
    }
  }
  return MemoryReservation(budget).reserve(byte_count);
}

// Returns the bytes of `path` in each request, of which every link to a child can hold a copy. A node gets
// only its own part of a long selector.
uint64_t count_request_bytes(const Path& path) {
  uint64_t byte_count = path.options.where.size() + encode_value(path.options.filter).size();
  for (const PathComponent& component : path.components)
    byte_count += component.is_selector ? 0 : component.text.size();
  return byte_count;
}

FileContent select_earliest_time(Collector& collector, bool is_complete) {
  GroupSummary group{is_complete ? INT64_MAX : 0, !is_complete, collector.get_contents().empty()};
  for (const auto& content : collector.get_contents()) {
    const GroupSummary member = decode_value<GroupSummary>(content.bytes.view).value_or(GroupSummary());
    group.earliest_nanoseconds = std::min(group.earliest_nanoseconds, member.earliest_nanoseconds);
    group.may_have_content |= member.may_have_content;
    group.may_be_unlinked |= member.may_be_unlinked;
  }
  return {make_bytes(encode_value(group))};
}

// Returns what makes the content of a single file partial.
std::optional<Error> find_failure(const Accounting& accounting) {
  if (!accounting.get_errors().empty()) return accounting.get_errors().back().error;
  const Undecided& undecided = accounting.get_membership().undecided;
  if (undecided.empty()) return std::nullopt;
  return Error{EHOSTUNREACH, "another process may claim the rank; " + format_undecided(undecided)};
}

void deduct_lookup_duration(GroupOptions& options, Duration queue_duration = {}) {
  const Duration wait_duration = queue_duration + std::exchange(options.lookup_duration, {});
  options.timeout = std::max(options.timeout - wait_duration, options.timeout / 4);
}

// Only a rendering removes the IDs. The read at the open is used only if it has the same filter.
FilterSpec make_single_file_filter() { return {.options = {{"function_ids", "none"}}}; }

}  // namespace

GroupManager::GroupManager(Environment& environment, Coordinator& coordinator,
                           std::shared_ptr<PluginSource> plugins, std::shared_ptr<MemoryBudget> budget,
                           ParallelRunner run_tasks, const LoadLimits& limits)
    : coordinator_(coordinator),
      filters_(std::move(plugins)),
      resources_{FilterJobs(environment), std::move(budget), run_tasks},
      control_budget_(std::make_shared<MemoryBudget>("the front end for `ctl`",
                                                     resources_.budget->get_limit_bytes() / 2)),
      job_history_(coordinator.get_roster()),
      locator_(coordinator, limits),
      lookup_(coordinator, job_history_, locator_, resources_.budget),
      admission_(coordinator, limits),
      open_batches_(admission_, std::bind_front(&GroupManager::run_open_batch, this)),
      read_batches_(admission_, std::bind_front(&GroupManager::run_read_batch, this)),
      trip_durations_(limits),
      shared_opens_(coordinator),
      shared_reads_(coordinator),
      queues_(coordinator, shared_reads_),
      write_window_(coordinator, resources_.budget),
      first_reads_(coordinator, resources_) {
  coordinator.set_notice_handler([this](const EventNotice& notice) {
    for (auto& [handle, subscription] : subscriptions_) subscription.handle_notice(notice);
  });
}

Result<std::shared_ptr<Filter>> GroupManager::get_checked_filter(const GroupOptions& options) {
  const auto filter = filters_.get_filter(options.filter);
  if (!filter) return forward_error(filter);
  if (!(*filter)->supports_format(options.format)) {
    return make_error(EINVAL, "filter={} has only format=text and format=json", options.filter.name);
  }
  if (!options.where.empty()) {
    if (const auto predicate = parse_predicate(options.where); !predicate) return forward_error(predicate);
  }
  return *filter;
}

void GroupManager::check_options(const GroupOptions& options, Callback<void> on_done) {
  const auto filter = get_checked_filter(options);
  if (!filter) return on_done(forward_error(filter));
  if ((*filter)->has_valid_options()) return on_done({});
  run_filter_call<void>(
      coordinator_, resources_.filter_jobs, options.filter.name,
      coordinator_.get_time() + options.timeout / 2, [filter = *filter] { return filter->check_options(); },
      std::move(on_done));
}

template <typename Value, typename Starter>
void GroupManager::start_checked(const Path& path, Callback<Value> on_done, Starter start) {
  const auto filter = get_checked_filter(path.options);
  if (!filter) return on_done(forward_error(filter));
  auto memory = reserve_memory(resources_.budget,
                               kBookkeepingBytes + count_request_bytes(path) * coordinator_.get_fan_out());
  if (!memory) return on_done(forward_error(memory));
  on_done = hold_reservation(std::move(*memory), std::move(on_done));
  if ((*filter)->has_valid_options()) return start(path, std::move(on_done));
  check_options(path.options, [this, checked_path = path, start, start_time = coordinator_.get_time(),
                               on_done = std::move(on_done)](const Status& status) mutable {
    if (!status) return on_done(forward_error(status));
    checked_path.options.add_lookup_duration(coordinator_.get_time() - start_time);
    start(checked_path, std::move(on_done));
  });
}

template <typename Value>
void GroupManager::start_lookup(const Path& path, Callback<Value> on_done,
                                void (PathLookup::*start)(const Path&, Callback<Value>)) {
  start_checked(path, std::move(on_done), [this, start](const Path& checked_path, Callback<Value> on_answer) {
    auto run_lookup = [this, start, admitted_path = checked_path, call_time = coordinator_.get_time(),
                       on_answer =
                           std::move(on_answer)](const Result<AdmissionControl::Ticket>& ticket) mutable {
      if (!ticket) return on_answer(forward_error(ticket));
      deduct_lookup_duration(admitted_path.options, coordinator_.get_time() - call_time);
      (lookup_.*start)(admitted_path, [this, ticket, on_answer](Result<Value> result) {
        admission_.release_ticket(*ticket);
        on_answer(std::move(result));
      });
    };
    admission_.admit_request(make_admission_request(checked_path, /*is_lookup=*/true), std::move(run_lookup));
  });
}

void GroupManager::stat_path(const Path& path, Callback<FileStatus> on_done) {
  // The mount looks up each directory of a path, and a later selector may complete the filter's options.
  Callback<FileStatus> accept_directory = [this, path,
                                           on_done = std::move(on_done)](const Result<FileStatus>& status) {
    if (status || status.error().code != EINVAL || path.options.filter == FilterSpec())
      return on_done(status);
    Path plain_path = path;
    plain_path.options = {.timeout = path.options.timeout};
    stat_path(plain_path, [status, on_done](const Result<FileStatus>& plain_status) {
      on_done(plain_status && plain_status->attributes.type == FileType::kDirectory ? plain_status : status);
    });
  };
  start_lookup(path, std::move(accept_directory), &PathLookup::stat_path);
}

void GroupManager::list_directory(const Path& path, Callback<Listing> on_done) {
  start_lookup(path, std::move(on_done), &PathLookup::list_directory);
}

void GroupManager::guess_jobs(Callback<Listing> on_done) {
  const Roster& roster = coordinator_.get_roster();
  const RangeSet nodes = roster.get_nodes() - roster.get_failed_daemons();
  if (nodes.empty()) return on_done(Listing());
  const std::string& node = roster.get_entries()[nodes.front()].identity.name;
  const Path path{
      {{.text = std::string(kNodesDirectory)}, {.text = node}, {.text = std::string(kJobsDirectory)}},
      {.timeout = kGuessTimeout}};
  list_directory(path, std::move(on_done));
}

void GroupManager::open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  start_checked(path, std::move(on_done),
                [this, mode](const Path& checked_path, Callback<GroupHandle> on_open) {
                  open_checked_group(checked_path, mode, std::move(on_open));
                });
}

void GroupManager::open_checked_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  if (const Status status = check_event_options(path); !status) return on_done(forward_error(status));
  if (const Status status = check_selector_memory(path, resources_.budget); !status)
    return on_done(forward_error(status));
  auto add_group = [this, use = choose_memory_use(path, mode),
                    ended_write_count = first_reads_.get_ended_write_count(),
                    on_done = std::move(on_done)](const Result<SharedOpen>& open) {
    on_done(open ? add_opened_group(*open, use, ended_write_count) : forward_error(open));
  };
  // Invariant: no open for a write waits for a read.
  if (mode == OpenMode::kRead) return submit_open(path, std::move(add_group));
  run_open(path, mode, /*is_batch=*/false, std::move(add_group));
}

void GroupManager::run_open(const Path& path, OpenMode mode, bool is_batch, Callback<SharedOpen> on_done) {
  // Relays merge the results of an open on their event loops, and a large read needs its admission first.
  Path read_path = path;
  if (path.get_selector_count() == 0) read_path.options.filter = make_single_file_filter();
  const auto filter = filters_.get_filter(read_path.options.filter);
  const bool can_carry_read =
      !is_batch && filter && !(*filter)->may_block() && !is_event_group(path) &&
      !resources_.large_reads.contains(compute_sharing_key(path), coordinator_.get_time());
  const auto first_read = can_carry_read ? first_reads_.begin_read(read_path, mode, *filter) : nullptr;
  const auto fallback_budget = choose_memory_use(path, mode) == MemoryUse::kAny ? control_budget_ : nullptr;
  start_open(coordinator_, job_history_,
             {path, mode, first_read, resources_.budget, fallback_budget, &locator_, &resources_.memberships,
              is_batch},
             [this, path, mode, first_read, fallback_budget,
              deadline = coordinator_.get_time() + path.options.timeout - path.options.lookup_duration,
              on_done = std::move(on_done)](Result<OpenedGroup> group) {
               if (!group) {
                 first_reads_.discard_read(first_read);
                 return on_done(forward_error(group));
               }
               // Keeps the group open until every caller has its handle.
               const OperationQueues::QueueId queue = queues_.create_queue(group->id);
               const auto membership =
                   first_reads_.share_membership(first_read.get(), std::move(group->membership));
               auto reservation = resources_.memberships.reserve_membership(*membership);
               if (!reservation && fallback_budget)
                 reservation = reserve_memory(fallback_budget, count_storage_bytes(*membership));
               on_done(std::move(reservation).map([&](SharedReservation memory) {
                 return SharedOpen{{.files = {.group = group->id},
                                    .membership = membership,
                                    .path = path,
                                    .memory = std::move(memory),
                                    .is_control = group->write_access == WriteAccess::kControlCommands,
                                    .is_name = mode == OpenMode::kName,
                                    .open_deadline = deadline},
                                   first_read};
               }));
               // A single file has no report, and `read_file` takes the results itself.
               if (first_read && path.get_selector_count() > 0 && first_read->is_ready())
                 render_first_read(path, first_read);
               first_reads_.discard_read(first_read);
               queues_.release_queue(queue);
             });
}

// The result is then rendered while the client wakes up and prepares its buffer.
void GroupManager::render_first_read(const Path& path, const std::shared_ptr<FirstRead>& read) {
  const ReadParameters parameters{
      .membership = read->membership,
      .filter = read->filter,
      .operation = {.range = read->request.range, .filter = read->request.filter},
      .deadlines = coordinator_.compute_deadlines(path.options.timeout, path.options.skips_stragglers),
      .max_bytes = path.options.max_bytes,
      .key = compute_sharing_key(path),
      .first_read = read};
  complete_first_read(parameters, path.options);
}

void GroupManager::complete_first_read(const ReadParameters& parameters, const GroupOptions& options) {
  run_read(parameters, options, parameters.deadlines.end,
           [this, read = parameters.first_read](const Result<Report>& report) {
             read->publish_report(report, coordinator_.get_time());
           });
}

void GroupManager::run_read(const ReadParameters& parameters, const GroupOptions& options,
                            TimePoint render_deadline, const Callback<Report>& on_done) {
  start_read(coordinator_, resources_, parameters,
             [this, options, render_deadline, on_done](Result<ReadResult> result) {
               if (!result) return on_done(forward_error(result));
               render_read_result(coordinator_, resources_.filter_jobs, std::move(*result), options,
                                  render_deadline, on_done);
             });
}

Result<GroupHandle> GroupManager::add_opened_group(const SharedOpen& open, MemoryUse use,
                                                   uint64_t ended_write_count) {
  OpenHandle handle = open.handle;
  handle.queue = queues_.create_queue(handle.files.group);
  const Result<GroupHandle> id = add_handle(std::move(handle), use);
  if (id)
    first_reads_.store_read(*id, open.first_read, *open.handle.membership, open.handle.path.options.timeout,
                            ended_write_count);
  return id;
}

Result<std::shared_ptr<const Membership>> GroupManager::select_subgroup(GroupHandle parent,
                                                                        const Path& path) const {
  if (const Status status = check_selector_memory(path, resources_.budget); !status)
    return forward_error(status);
  const std::shared_ptr<const Membership>& membership = handles_.at(parent).membership;
  const PathComponent& component = path.components.front();
  if (component.is_selector && !component.names) return membership;
  const auto names = component.names ? *component.names : NameSet::parse(fold_names({&component.text, 1}));
  if (!names) return forward_error(names);
  auto selected = std::make_shared<Membership>(select_members(*membership, *names));
  if (selected->nodes.empty())
    return make_no_match_error(fmt::format("the group has no member in '{}'", component.text),
                               selected->undecided);
  // A missing node changes nothing about one member, unless it claims the same rank.
  if (!component.is_selector && !selected->is_contestable) selected->undecided = {};
  return selected;
}

template <typename Value, typename Starter>
void GroupManager::start_member_lookup(GroupHandle parent, const Path& path, Callback<Value> on_done,
                                       Starter start) {
  const auto membership = select_subgroup(parent, path);
  if (!membership) return on_done(forward_error(membership));
  const PathLookup::Members members{handles_.at(parent).files.group, *membership,
                                    has_node_selector(handles_.at(parent).path)};
  start_checked(path, std::move(on_done),
                [this, start, members](const Path& checked_path, Callback<Value> on_answer) {
                  Path timed_path = checked_path;
                  deduct_lookup_duration(timed_path.options);
                  (lookup_.*start)(timed_path, members, std::move(on_answer));
                });
}

void GroupManager::stat_member_path(GroupHandle parent, const Path& path, Callback<FileStatus> on_done) {
  start_member_lookup(parent, path, std::move(on_done), &PathLookup::stat_member_path);
}

void GroupManager::list_member_directory(GroupHandle parent, const Path& path, Callback<Listing> on_done) {
  start_member_lookup(parent, path, std::move(on_done), &PathLookup::list_member_directory);
}

Result<GroupHandle> GroupManager::open_subgroup(GroupHandle parent, const Path& path, OpenMode mode) {
  auto handle = prepare_operation(parent);
  if (!handle) return forward_error(handle);
  if (const auto filter = get_checked_filter(path.options); !filter) return forward_error(filter);
  if (!path.options.where.empty()) {
    return make_error(EINVAL, "a named group's membership is fixed; put where={} in its select file",
                      path.options.where);
  }
  if (path.components.empty()) return make_error(EISDIR, "the path selects no member of the group");
  for (const PathComponent& component : std::span(path.components).subspan(1)) {
    if (component.is_selector) {
      return make_error(EINVAL, "a path in a named group takes one selector, got another: '@{}'",
                        component.text);
    }
    handle->files.relative_path.push_back(component.text);
    handle->path.components.push_back(component);
  }
  auto membership = select_subgroup(parent, path);
  if (!membership) return forward_error(membership);
  if (const Status status = check_quorum(path.options.quorum, **membership); !status)
    return forward_error(status);
  if (*membership != handle->membership) handle->memory.reset();
  handle->membership = std::move(*membership);
  handle->path.options = path.options;
  if (const Status status = check_event_options(handle->path); !status) return forward_error(status);
  handle->is_control = classify_path(handle->path) == PathKind::kControlFile;
  handle->is_name = mode == OpenMode::kName;
  handle->open_deadline = coordinator_.get_time() + path.options.timeout - path.options.lookup_duration;
  queues_.retain_queue(handle->queue);
  const MemoryUse use = choose_memory_use(handle->path, mode);
  return add_handle(std::move(*handle), use);
}

void GroupManager::pin_files(GroupHandle subgroup, OpenMode mode, bool is_group,
                             Callback<std::optional<Error>> on_done) {
  const auto handle = prepare_operation(subgroup);
  if (!handle) return on_done(forward_error(handle));
  // Only a trip shows which members are still reachable.
  const bool checks_quorum = handle->path.options.quorum.is_explicit && !handle->files.relative_path.empty();
  if (!checks_quorum && is_pinned_by_member(handle->path, handle->files.relative_path))
    return on_done(std::nullopt);
  auto store_files = [this, subgroup, on_done = hold_reservation(handle->own_memory, std::move(on_done))](
                         const Result<PinnedFiles>& files) {
    if (!files) return on_done(forward_error(files));
    OpenHandle& pinned = handles_.at(subgroup);
    pinned.files.file_group = files->group;
    pinned.membership = files->membership;
    pinned.is_control |= files->write_access == WriteAccess::kControlCommands;
    on_done(files->member_error);
  };
  start_pin(coordinator_, job_history_,
            {handle->membership,
             {handle->files, mode, choose_memory_use(handle->path, mode), checks_quorum},
             handle->path.options,
             is_group},
            std::move(store_files));
}

Result<GroupHandle> GroupManager::add_handle(OpenHandle handle, MemoryUse use) {
  const GroupHandle id = next_handle_++;
  handle.has_abandoned_reads = std::make_shared<bool>(false);
  handle.own_memory = std::make_shared<MemoryReservation>(resources_.budget, use);
  Status status = handle.own_memory->resize(kBookkeepingBytes);
  if (status && !handle.memory) {
    auto memory = std::make_shared<MemoryReservation>(resources_.budget, use);
    status = memory->resize(count_storage_bytes(*handle.membership));
    handle.memory = std::move(memory);
  }
  handles_.emplace(id, std::move(handle));
  if (status) return id;
  close_group(id);
  return forward_error(status);
}

void GroupManager::close_group(GroupHandle handle) {
  if (const auto found = handles_.find(handle); found != handles_.end() && --found->second.owner_count > 0)
    return;
  first_reads_.discard_stored_read(handle);
  if (auto events = subscriptions_.extract(handle)) events.mapped().cancel_read();
  const auto entry = handles_.extract(handle);
  if (entry.empty()) return;
  journal_->erase_record(JournalTable::kHandles, encode_value(handle));
  if (const uint64_t group = entry.mapped().files.file_group) coordinator_.remove_group(group);
  queues_.release_queue(entry.mapped().queue);
}

std::string GroupManager::format_members(GroupHandle handle) {
  const NameTable& names = handles_.at(handle).membership->table.names;
  return names.format_names(RangeSet::from_range(0, names.size()));
}

std::string GroupManager::format_nodes(GroupHandle handle, const NameSet& members) {
  const Membership& membership = *handles_.at(handle).membership;
  return coordinator_.get_roster().format_names(
      find_nodes(membership, membership.table.names.find_indexes(members)));
}

Result<GroupManager::OpenHandle> GroupManager::prepare_operation(GroupHandle handle) const {
  const auto position = handles_.find(handle);
  if (position == handles_.end()) return make_error(EBADF, "group handle {} is not open", handle);
  // An operation needs less than a handle, so that handles which have used up the budget can still be used.
  const uint64_t byte_count =
      kBookkeepingBytes / 2 + count_request_bytes(position->second.path) * coordinator_.get_fan_out();
  return reserve_memory(resources_.budget, byte_count).map([position](SharedReservation memory) {
    OpenHandle copy = position->second;
    copy.own_memory = std::move(memory);
    return copy;
  });
}

ReadParameters GroupManager::prepare_read(GroupHandle id, const OpenHandle& handle,
                                          const std::shared_ptr<Filter>& filter) {
  const GroupOptions& options = handle.path.options;
  // A plug-in renders after the last reply, and needs its share of the timeout for that.
  const Duration render_time =
      filter->may_block() ? std::min(kMaxRenderTime, options.timeout / 5) : Duration{};
  const Duration timeout = options.timeout - render_time - std::exchange(handles_.at(id).write_wait, {});
  ReadParameters parameters{handle.membership,
                            filter,
                            {handle.files, options.range, options.filter},
                            coordinator_.compute_deadlines(std::max(timeout, options.timeout / 20)),
                            options.max_bytes,
                            compute_sharing_key(handle.path)};
  parameters.deadlines.timeout = options.timeout;
  parameters.deadlines.skips_stragglers = options.skips_stragglers;
  parameters.format = options.format;
  // Other handles of the same files may share the trip. A read with the default timeout ends soon anyway.
  if (options.timeout > GroupOptions().timeout) {
    parameters.is_abandoned = [this, files = handle.files, has_abandoned_reads = handle.has_abandoned_reads] {
      return *has_abandoned_reads && std::ranges::all_of(handles_, [&](const auto& entry) {
        const OpenHandle& other = entry.second;
        return *other.has_abandoned_reads || other.files.group != files.group ||
               other.files.relative_path != files.relative_path;
      });
    };
  }
  parameters.first_read = first_reads_.take_read(id, parameters.operation);
  // A first read that other clients share must not start with the short deadline of a call that has waited.
  if (const auto& read = parameters.first_read;
      read && !read->has_started && read->holder_count > 1 &&
      handle.write_wait > SharedCall{.timeout = options.timeout}.get_max_delay())
    first_reads_.discard_read(std::exchange(parameters.first_read, nullptr));
  if (parameters.first_read) parameters.deadlines.node = parameters.first_read->node_deadline;
  return parameters;
}

void GroupManager::enqueue_read(GroupHandle id, const OpenHandle& handle, const ReadParameters& parameters,
                                Callback<Report> on_done) {
  const GroupOptions& options = handle.path.options;
  const TimePoint deadline = coordinator_.compute_deadlines(options.timeout).end -
                             std::min(handle.write_wait, options.timeout * 3 / 4);
  std::optional<SharedCall> call;
  if (!parameters.first_read && is_shareable_path(handle.path)) {
    // Subgroups of one group can have different members.
    const auto membership_id = reinterpret_cast<uintptr_t>(handle.membership.get());
    call = {compute_sharing_key(handle.path, handle.files, membership_id),
            coordinator_.get_time() - handle.write_wait, options.timeout,
            trip_durations_.estimate_duration(handle.membership->nodes.size(), options.timeout)};
  }
  auto start = [this, parameters, path = handle.path, deadline, call, call_time = coordinator_.get_time(),
                on_done = hold_reservation(handle.own_memory, std::move(on_done))](
                   const std::function<void()>& on_end) {
    const Callback<Report> finish = [on_end, on_done](Result<Report> report) {
      on_end();
      on_done(std::move(report));
    };
    const auto& first_read = parameters.first_read;
    if (!first_read) return submit_read(path, {parameters, path.options, deadline, call_time}, call, finish);
    first_read->waiting_callers.push_back(finish);
    if (!first_read->has_started) complete_first_read(parameters, path.options);
  };
  queues_.enqueue_operation(handle.queue, parameters.deadlines.end, std::move(start), id, call);
}

void GroupManager::read_group(GroupHandle handle, Callback<Report> on_done) {
  const auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  const GroupOptions& options = open_handle->path.options;
  const auto filter = filters_.get_filter(options.filter);
  if (!filter) return on_done(forward_error(filter));
  const ReadParameters parameters = prepare_read(handle, *open_handle, *filter);
  if (parameters.first_read && parameters.first_read->report) return on_done(*parameters.first_read->report);
  enqueue_read(handle, *open_handle, parameters, std::move(on_done));
}

void GroupManager::read_events(GroupHandle handle, std::string_view cursor, Callback<EventResult> on_done) {
  const auto group = prepare_operation(handle);
  if (!group) return on_done(forward_error(group));
  if (!is_event_group(group->path)) return on_done(make_error(EINVAL, "the file is no group of `events`"));
  const auto position = cursor.empty() ? EventCursor() : decode_value<EventCursor>(cursor);
  if (!position) return on_done(forward_error(position));
  const auto found = subscriptions_.find(handle);
  // The client lacks a result if its call has timed out, or the front end was replaced.
  const bool should_rewind =
      found != subscriptions_.end() ? found->second.get_cursor() != cursor : group->is_restored;
  auto previous = should_rewind ? subscriptions_.extract(handle) : decltype(subscriptions_)::node_type();
  EventSubscription& subscription = subscriptions_
                                        .try_emplace(handle, coordinator_, resources_.budget, group->files,
                                                     group->membership, group->path.options)
                                        .first->second;
  if (should_rewind) subscription.restore_cursor(*position, cursor);
  subscription.read_events(std::exchange(handles_.at(handle).write_wait, {}), std::move(on_done));
  if (previous) previous.mapped().cancel_read();
}

void GroupManager::read_file(GroupHandle handle, const ByteRange& range, Callback<FileContent> on_done) {
  auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  GroupOptions& options = open_handle->path.options;
  options = {.timeout = options.timeout,
             .max_bytes = kMaxReadBytes,
             .range = range,
             .skips_stragglers = options.skips_stragglers};
  options.filter = make_single_file_filter();
  ReadParameters parameters = prepare_read(handle, *open_handle, filters_.get_filter(options.filter).value());
  parameters.will_render = false;
  const auto finish = [range, on_done = hold_reservation(open_handle->own_memory, std::move(on_done))](
                          const std::function<void()>& on_end, Result<ReadResult> result) {
    on_end();
    if (!result) return on_done(forward_error(result));
    const Accounting& accounting = result->accounting;
    Collector& collector = *result->collector;
    const std::vector<ErrorRecord>& errors = accounting.get_errors();
    if (!errors.empty() && accounting.get_members(Outcome::kOk).empty())
      return on_done(tl::unexpected(errors.back().error));
    if (range.is_time) return on_done(select_earliest_time(collector, accounting.is_complete()));
    if (collector.get_contents().size() != 1)
      return on_done(make_error(EISDIR, "the path names several files"));
    const Bytes& bytes = collector.get_contents().front().bytes;
    on_done(FileContent{attach_reservation(bytes.owner ? bytes : make_bytes(std::string(bytes.view)),
                                           std::move(result->memory)),
                        find_failure(accounting)});
  };
  queues_.enqueue_operation(
      open_handle->queue, parameters.deadlines.end,
      [this, parameters, finish](const std::function<void()>& on_end) {
        start_read(coordinator_, resources_, parameters, std::bind_front(finish, on_end));
      },
      handle);
}

void GroupManager::write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) {
  const auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  if (open_handle->write_expiry && coordinator_.get_time() >= *open_handle->write_expiry)
    return on_done(make_error(ETIMEDOUT, "the caller no longer awaits the write"));
  if (const Status status = check_write(open_handle->is_control, request); !status)
    return on_done(forward_error(status));
  // Only the nodes know whether a file of a view is `ctl`.
  if (classify_path(open_handle->path) != PathKind::kExported) {
    if (const auto command = parse_control_command(request.data))
      queues_.set_lease_owners(open_handle->queue, command->kind, request);
  }
  if (open_handle->write_tag.is_recovery) request.data.clear();
  // The encoded request, and a copy for each link.
  uint64_t transit_bytes =
      request.data.size() *
      (1 + std::min<uint64_t>(coordinator_.get_fan_out(), open_handle->membership->nodes.size()));
  const uint64_t own_bytes =
      request.data.size() <= kMaxSmallWriteBytes ? std::exchange(transit_bytes, 0) : request.data.size();
  const Status admission = open_handle->own_memory->grow(own_bytes).and_then(
      [&] { return write_window_.admit_write(transit_bytes); });
  if (!admission) return on_done(forward_error(admission));

  const GroupOptions& options = open_handle->path.options;
  // Invariant: the deadline counts from the call, so the time behind earlier operations is part of the
  // timeout.
  const Duration timeout = is_part_of_open(request.mode) && options.will_apply_open_flags
                               ? open_handle->open_deadline - coordinator_.get_time()
                               : options.timeout - std::exchange(handles_.at(handle).write_wait, {});
  Deadlines deadlines = coordinator_.compute_deadlines(std::max(timeout, kMinTimeout));
  deadlines.timeout = options.timeout;
  // Invariant: a group has one pending operation, and a stored first read is one.
  first_reads_.discard_stored_read(handle);
  // Recorded at the call, before the write waits in its queue, so no sample that it could follow stays valid.
  // Only the last part of an upload has an effect, and no part that ends before offset SIZE is the last.
  uint64_t& upload_size = handles_.at(handle).upload_size;
  if (is_upload_path(open_handle->path) && request.offset == 0 && has_data(request.mode))
    upload_size = parse_leading_number(request.data);
  const bool may_change_stacks =
      !has_data(request.mode) || request.offset + request.data.size() >= upload_size;
  if (may_change_stacks) first_reads_.record_write_start();
  WriteCall call{open_handle->write_expiry};
  if (!open_handle->is_control && classify_path(open_handle->path) != PathKind::kControlFile)
    call.file_scope.emplace(open_handle->path, open_handle->is_name, request.data);
  auto send_write =
      [this, may_change_stacks, membership = open_handle->membership, call = std::move(call),
       write = WriteOperation{open_handle->files, std::move(request), open_handle->write_tag}, deadlines,
       format = options.format, on_done = hold_reservation(open_handle->own_memory, std::move(on_done))](
          const std::function<void()>& leave_queue, const std::function<void()>& leave_window) mutable {
        call.on_transit_end = leave_window;
        start_write(coordinator_, write_fence_, membership, std::move(write), deadlines, std::move(call),
                    [this, may_change_stacks, leave_queue, format, on_done](uint64_t operation,
                                                                            const Accounting& accounting) {
                      if (may_change_stacks) first_reads_.record_write_end();
                      leave_queue();
                      on_done(render_write_report(operation, accounting, format));
                    });
      };
  queues_.enqueue_operation(open_handle->queue, deadlines.end,
                            [this, transit_bytes, deadlines,
                             send_write = std::move(send_write)](std::function<void()> leave_queue) mutable {
                              write_window_.start_write(
                                  transit_bytes, deadlines.end,
                                  std::bind_front(std::move(send_write), std::move(leave_queue)));
                            });
}

}  // namespace tgfs
