#include "protocol/front_end/group_manager.h"

#include "base/common/control_command.h"
#include "filter/predicate.h"
#include "protocol/front_end/filter_call.h"
#include "protocol/front_end/report.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr Duration kMaxRenderTime = std::chrono::seconds(1);

Status check_write(const Path& path, const WriteRequest& request) {
  if (request.data.size() > kMaxWriteBytes) {
    return make_error(EFBIG, "a write takes at most {} bytes, got {}", kMaxWriteBytes, request.data.size());
  }
  if (classify_path(path) != PathKind::kControlFile) return {};
  const auto command = parse_control_command(request.data);
  return command ? Status{} : forward_error(command);
}

Result<std::shared_ptr<const Membership>> select_subgroup(const std::shared_ptr<const Membership>& parent,
                                                          const PathComponent& component) {
  if (component.is_selector && !component.names) return parent;
  const auto names = component.names ? *component.names : NameSet::parse(fold_names({&component.text, 1}));
  if (!names) return forward_error(names);
  auto selected = std::make_shared<Membership>(select_members(*parent, *names));
  if (selected->nodes.empty())
    return make_no_match_error(fmt::format("the group has no member in '{}'", component.text),
                               selected->undecided);
  if (!component.is_selector) selected->undecided = {};  // The open has decided this one member.
  return selected;
}

// The event loop expands one selector at a time, and frees it at once, so nothing stays reserved.
Status check_selector_memory(const Path& path, const std::shared_ptr<MemoryBudget>& budget) {
  uint64_t byte_count = 0;
  for (const PathComponent& component : path.components) {
    if (component.names) byte_count = std::max(byte_count, component.names->estimate_expansion_bytes());
  }
  return MemoryReservation(budget).reserve(byte_count);
}

}  // namespace

GroupManager::GroupManager(Environment& environment, Coordinator& coordinator,
                           std::shared_ptr<PluginSource> plugins, const MemoryOptions& memory)
    : coordinator_(coordinator),
      filters_(std::move(plugins)),
      resources_{FilterJobs(environment),
                 std::make_shared<MemoryBudget>("the front end", kFrontEndBudgetBytes, memory)},
      lookup_(coordinator),
      queues_(coordinator),
      first_reads_(coordinator, resources_),
      rank_locations_(coordinator) {}

Status GroupManager::check_capacity() const {
  const size_t pending_count =
      coordinator_.get_session().pending_operations.size() + queues_.get_waiting_count();
  if (pending_count < kMaxPendingOperationCount) return {};
  return make_error(EAGAIN, "the session already has {} pending operations", pending_count);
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
  return check_capacity().and_then([&filter] { return filter; });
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
  if ((*filter)->has_valid_options()) return start(path, std::move(on_done));
  check_options(path.options, [this, checked_path = path, start, start_time = coordinator_.get_time(),
                               on_done = std::move(on_done)](const Status& status) mutable {
    if (!status) return on_done(forward_error(status));
    checked_path.options.add_lookup_duration(coordinator_.get_time() - start_time);
    start(checked_path, std::move(on_done));
  });
}

void GroupManager::stat_path(const Path& path, Callback<FileStatus> on_done) {
  start_checked(path, std::move(on_done), std::bind_front(&PathLookup::stat_path, &lookup_));
}

void GroupManager::list_directory(const Path& path, Callback<Listing> on_done) {
  start_checked(path, std::move(on_done), std::bind_front(&PathLookup::list_directory, &lookup_));
}

void GroupManager::open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  start_checked(path, std::move(on_done),
                [this, mode](const Path& checked_path, Callback<GroupHandle> on_open) {
                  open_checked_group(checked_path, mode, std::move(on_open));
                });
}

void GroupManager::open_checked_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  if (const Status status = check_selector_memory(path, resources_.budget); !status)
    return on_done(forward_error(status));
  if (auto nodes = rank_locations_.find_nodes(path, mode))
    return open_located_ranks(path, std::move(*nodes), std::move(on_done));
  open_on_all_nodes(path, mode, std::move(on_done));
}

void GroupManager::open_on_all_nodes(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  // `plan_count` is that of the open's start, so a change of the tree during the open invalidates the
  // locations.
  const auto first_read = begin_first_read(path, mode);
  start_open(coordinator_, {path, mode, first_read},
             [this, path, first_read, plan_count = coordinator_.get_plan_count(),
              on_done = std::move(on_done)](Result<OpenedGroup> group) {
               const auto handle = add_opened_group(path, std::move(group), first_read);
               if (handle) rank_locations_.record_open(path, handles_.at(*handle).membership, plan_count);
               on_done(handle);
             });
}

void GroupManager::open_located_ranks(const Path& path, RangeSet nodes, Callback<GroupHandle> on_done) {
  const auto first_read = begin_first_read(path, OpenMode::kRead);
  Path attempt_path = path;
  attempt_path.options.timeout = (path.options.timeout - path.options.lookup_duration) / 4;
  attempt_path.options.lookup_duration = {};
  start_open(coordinator_, {attempt_path, OpenMode::kRead, first_read, std::move(nodes)},
             [this, path = path, first_read, start_time = coordinator_.get_time(),
              on_done = std::move(on_done)](Result<OpenedGroup> group) mutable {
               // Invariant: a rank is missing, or not found, only after every node has been asked.
               if (group && group->membership.undecided.empty())
                 return on_done(add_opened_group(path, std::move(group), first_read));
               if (group) coordinator_.remove_group(group->id);
               first_reads_.discard_read(first_read);
               rank_locations_.forget_job(path);
               path.options.lookup_duration += coordinator_.get_time() - start_time;
               open_on_all_nodes(path, OpenMode::kRead, std::move(on_done));
             });
}

std::shared_ptr<FirstRead> GroupManager::begin_first_read(const Path& path, OpenMode mode) {
  // Relays merge the results of an open on their event loops.
  const auto filter = filters_.get_filter(path.options.filter);
  return filter && !(*filter)->may_block() ? first_reads_.begin_read(path, mode) : nullptr;
}

Result<GroupHandle> GroupManager::add_opened_group(const Path& path, Result<OpenedGroup> group,
                                                   const std::shared_ptr<FirstRead>& first_read) {
  auto handle = std::move(group).and_then([&](OpenedGroup opened) {
    return add_handle(
        {{.group = opened.id}, std::make_shared<const Membership>(std::move(opened.membership)), path});
  });
  if (handle) {
    first_reads_.store_read(*handle, first_read, *handles_.at(*handle).membership, path.options.timeout);
  } else {
    first_reads_.discard_read(first_read);
  }
  return handle;
}

Result<GroupHandle> GroupManager::open_subgroup(GroupHandle parent, const Path& path) {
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
  if (const Status status = check_selector_memory(path, resources_.budget); !status)
    return forward_error(status);
  auto membership = select_subgroup(handle->membership, path.components.front());
  if (!membership) return forward_error(membership);
  if (const Status status = check_quorum(path.options.quorum, **membership); !status)
    return forward_error(status);
  if (*membership != handle->membership) handle->memory.reset();
  handle->membership = std::move(*membership);
  handle->path.options = path.options;
  return add_handle(std::move(*handle));
}

Result<GroupHandle> GroupManager::add_handle(OpenHandle handle) {
  const GroupHandle id = next_handle_++;
  // Retained before the checks, so that a refused handle releases a new group's members through
  // `close_group`.
  queues_.retain_group(handle.files.group);
  Status status;
  if (!handle.memory) {
    auto memory = std::make_shared<MemoryReservation>(resources_.budget);
    status = memory->resize(count_storage_bytes(*handle.membership));
    handle.memory = std::move(memory);
  }
  handles_.emplace(id, std::move(handle));
  if (status && handles_.size() <= kMaxHandleCount) return id;
  close_group(id);
  if (!status) return forward_error(status);
  return make_error(ENFILE, "the session already has {} open groups and files", kMaxHandleCount);
}

void GroupManager::close_group(GroupHandle handle) {
  first_reads_.discard_stored_read(handle);
  const auto entry = handles_.extract(handle);
  if (!entry.empty()) queues_.release_group(entry.mapped().files.group);
}

std::string GroupManager::format_members(GroupHandle handle) {
  const NameTable& names = handles_.at(handle).membership->table.names;
  return names.format_names(RangeSet::from_range(0, names.size()));
}

Result<GroupManager::OpenHandle> GroupManager::prepare_operation(GroupHandle handle) const {
  const auto position = handles_.find(handle);
  if (position == handles_.end()) return make_error(EBADF, "group handle {} is not open", handle);
  return check_capacity().map([position] { return position->second; });
}

void GroupManager::enqueue_read(GroupHandle id, const OpenHandle& handle,
                                const std::shared_ptr<Filter>& filter, bool will_render,
                                ReadHandler on_done) {
  const GroupOptions& options = handle.path.options;
  // A plug-in renders after the last reply, and needs its share of the timeout for that.
  const Duration render_time =
      filter->may_block() ? std::min(kMaxRenderTime, options.timeout / 5) : Duration{};
  ReadParameters parameters{handle.membership,
                            filter,
                            {handle.files, options.range, options.filter},
                            coordinator_.compute_deadlines(options.timeout - render_time),
                            options.max_bytes,
                            will_render};
  parameters.deadlines.timeout = options.timeout;
  parameters.first_read = first_reads_.take_read(id, parameters.operation);
  if (parameters.first_read) parameters.deadlines.node = parameters.first_read->node_deadline;
  auto start = [this, parameters, on_done = std::move(on_done)](const std::function<void()>& on_end) {
    start_read(coordinator_, resources_, parameters, [on_end, on_done](Result<ReadResult> result) {
      on_end();
      on_done(std::move(result));
    });
  };
  queues_.enqueue_operation(handle.files.group, parameters.deadlines.end, std::move(start));
}

void GroupManager::read_group(GroupHandle handle, Callback<Report> on_done) {
  const auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  const GroupOptions& options = open_handle->path.options;
  const auto filter = filters_.get_filter(options.filter);
  if (!filter) return on_done(forward_error(filter));
  enqueue_read(handle, *open_handle, *filter, /*will_render=*/true,
               [this, options, deadline = coordinator_.compute_deadlines(options.timeout).end,
                on_done = std::move(on_done)](Result<ReadResult> result) {
                 if (!result) return on_done(forward_error(result));
                 render_read_result(coordinator_, resources_.filter_jobs, std::move(*result), options,
                                    deadline, on_done);
               });
}

void GroupManager::read_file(GroupHandle handle, const ByteRange& range, Callback<Bytes> on_done) {
  auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  GroupOptions& options = open_handle->path.options;
  options = {.timeout = options.timeout, .max_bytes = kMaxReadBytes, .range = range};
  enqueue_read(handle, *open_handle, filters_.get_filter(options.filter).value(), /*will_render=*/false,
               [on_done = std::move(on_done)](Result<ReadResult> result) {
                 if (!result) return on_done(forward_error(result));
                 const Accounting& accounting = result->accounting;
                 Collector& collector = *result->collector;
                 const std::vector<ErrorRecord>& errors = accounting.get_errors();
                 if (!errors.empty()) return on_done(tl::unexpected(errors.front().error));
                 if (collector.get_contents().size() != 1)
                   return on_done(make_error(EISDIR, "the path names several files"));
                 const Bytes& bytes = collector.get_contents().front().bytes;
                 on_done(attach_reservation(bytes.owner ? bytes : make_bytes(std::string(bytes.view)),
                                            std::move(result->memory)));
               });
}

void GroupManager::write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) {
  const auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  if (const Status status = check_write(open_handle->path, request); !status)
    return on_done(forward_error(status));
  const GroupOptions& options = open_handle->path.options;
  // Invariant: the deadline counts from the call, so the time behind earlier operations is part of the
  // timeout.
  const Deadlines deadlines = coordinator_.compute_deadlines(options.timeout);
  // Invariant: a group has one pending operation, and a stored first read is one.
  first_reads_.discard_stored_read(handle);
  // Recorded at the call, before the write waits in its queue, so no sample that it could follow stays valid.
  first_reads_.record_write_start();
  auto start = [this, membership = open_handle->membership,
                write = WriteOperation{open_handle->files, std::move(request)}, deadlines,
                format = options.format,
                on_done = std::move(on_done)](const std::function<void()>& on_end) mutable {
    start_write(coordinator_, membership, std::move(write), deadlines,
                [this, on_end, format, on_done](uint64_t operation, const Accounting& accounting) {
                  first_reads_.record_write_end();
                  on_end();
                  on_done(render_report(operation, accounting, format, std::nullopt));
                });
  };
  queues_.enqueue_operation(open_handle->files.group, deadlines.end, std::move(start));
}

}  // namespace tgfs
