#include "protocol/front_end/group_manager.h"

#include "base/common/control_command.h"
#include "filter/predicate.h"
#include "protocol/front_end/open_operation.h"
#include "protocol/front_end/report.h"
#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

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

}  // namespace

GroupManager::GroupManager(Coordinator& coordinator, std::string plugin_directory)
    : coordinator_(coordinator),
      filters_(std::move(plugin_directory)),
      lookup_(coordinator),
      queues_(coordinator) {}

Status GroupManager::check_capacity() const {
  const size_t pending_count =
      coordinator_.get_session().pending_operations.size() + queues_.get_waiting_count();
  if (pending_count < kMaxPendingOperationCount) return {};
  return make_error(EAGAIN, "the session already has {} pending operations", pending_count);
}

Status GroupManager::check_options(const GroupOptions& options) {
  const auto filter = filters_.get_filter(options.filter);
  if (!filter) return forward_error(filter);
  if (!(*filter)->supports_format(options.format)) {
    return make_error(EINVAL, "filter={} has only format=text and format=json", options.filter.name);
  }
  if (!options.where.empty()) {
    if (const auto predicate = parse_predicate(options.where); !predicate) return forward_error(predicate);
  }
  return check_capacity();
}

void GroupManager::stat_path(const Path& path, Callback<FileStatus> on_done) {
  if (const Status status = check_options(path.options); !status) return on_done(forward_error(status));
  lookup_.stat_path(path, std::move(on_done));
}

void GroupManager::list_directory(const Path& path, Callback<Listing> on_done) {
  if (const Status status = check_options(path.options); !status) return on_done(forward_error(status));
  lookup_.list_directory(path, std::move(on_done));
}

void GroupManager::open_group(const Path& path, OpenMode mode, Callback<GroupHandle> on_done) {
  if (const Status status = check_options(path.options); !status) return on_done(forward_error(status));
  start_open(coordinator_, path, mode, [this, path, on_done = std::move(on_done)](Result<OpenedGroup> group) {
    if (!group) return on_done(forward_error(group));
    on_done(add_handle(
        {{.group = group->id}, std::make_shared<const Membership>(std::move(group->membership)), path}));
  });
}

Result<GroupHandle> GroupManager::open_subgroup(GroupHandle parent, const Path& path) {
  auto handle = prepare_operation(parent);
  if (!handle) return forward_error(handle);
  if (const Status status = check_options(path.options); !status) return forward_error(status);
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
  auto membership = select_subgroup(handle->membership, path.components.front());
  if (!membership) return forward_error(membership);
  if (const Status status = check_quorum(path.options.quorum, **membership); !status)
    return forward_error(status);
  handle->membership = std::move(*membership);
  handle->path.options = path.options;
  return add_handle(std::move(*handle));
}

Result<GroupHandle> GroupManager::add_handle(OpenHandle handle) {
  const GroupHandle id = next_handle_++;
  queues_.retain_group(handle.files.group);
  handles_.emplace(id, std::move(handle));
  if (handles_.size() <= kMaxHandleCount) return id;
  close_group(id);
  return make_error(ENFILE, "the session already has {} open groups and files", kMaxHandleCount);
}

void GroupManager::close_group(GroupHandle handle) {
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

void GroupManager::enqueue_read(const OpenHandle& handle, const std::shared_ptr<Filter>& filter,
                                ReadHandler on_done) {
  const GroupOptions& options = handle.path.options;
  const ReadParameters parameters{handle.membership,
                                  filter,
                                  {handle.files, options.range, options.filter},
                                  coordinator_.compute_deadlines(options.timeout),
                                  options.max_bytes};
  auto start = [this, parameters, on_done = std::move(on_done)](const std::function<void()>& on_end) {
    start_read(coordinator_, contents_, parameters,
               [on_end, on_done](uint64_t operation, const Accounting& accounting, Collector& collector) {
                 on_end();
                 on_done(operation, accounting, collector);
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
  enqueue_read(*open_handle, *filter,
               [options, on_done = std::move(on_done)](uint64_t operation, const Accounting& accounting,
                                                       Collector& collector) {
                 on_done(collector.render(options.format).map([&](Chunks&& chunks) {
                   return render_report(operation, accounting, options.format,
                                        FilterOutput{options.filter.name, std::move(chunks)});
                 }));
               });
}

void GroupManager::read_file(GroupHandle handle, const ByteRange& range, Callback<Bytes> on_done) {
  auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  GroupOptions& options = open_handle->path.options;
  options = {.timeout = options.timeout, .max_bytes = kMaxReadBytes, .range = range};
  enqueue_read(*open_handle, filters_.get_filter(options.filter).value(),
               [on_done = std::move(on_done)](uint64_t /*operation*/, const Accounting& accounting,
                                              Collector& collector) {
                 const std::vector<ErrorRecord>& errors = accounting.get_errors();
                 if (!errors.empty()) return on_done(tl::unexpected(errors.front().error));
                 if (collector.get_contents().size() != 1)
                   return on_done(make_error(EISDIR, "the path names several files"));
                 const Bytes& bytes = collector.get_contents().front().bytes;
                 on_done(bytes.owner ? bytes : make_bytes(std::string(bytes.view)));
               });
}

void GroupManager::write_group(GroupHandle handle, WriteRequest request, Callback<Report> on_done) {
  const auto open_handle = prepare_operation(handle);
  if (!open_handle) return on_done(forward_error(open_handle));
  if (const Status status = check_write(open_handle->path, request); !status)
    return on_done(forward_error(status));
  const GroupOptions& options = open_handle->path.options;
  const Deadlines deadlines = coordinator_.compute_deadlines(options.timeout);
  auto start = [this, membership = open_handle->membership,
                write = WriteOperation{open_handle->files, std::move(request)}, deadlines,
                format = options.format,
                on_done = std::move(on_done)](const std::function<void()>& on_end) mutable {
    start_write(coordinator_, membership, std::move(write), deadlines,
                [on_end, format, on_done](uint64_t operation, const Accounting& accounting) {
                  on_end();
                  on_done(render_report(operation, accounting, format, std::nullopt));
                });
  };
  queues_.enqueue_operation(open_handle->files.group, deadlines.end, std::move(start));
}

}  // namespace tgfs
