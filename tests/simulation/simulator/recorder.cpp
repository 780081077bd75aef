#include "simulator/recorder.h"

namespace tgfs::simulation {
namespace {

// Returns the path of `spec` below the job's directory.
std::string format_relative_path(const GroupSpec& spec) {
  std::string text =
      spec.ranks.end == UINT64_MAX ? "@all" : fmt::format("@{}-{}", spec.ranks.begin, spec.ranks.end - 1);
  text += fmt::format(":format=json:timeout={}ms:filter={}", spec.timeout / 1ms, spec.filter);
  if (spec.filter == "sum") text += ":field=weight";
  if (spec.skips_stragglers) text += ":stragglers=skip";
  if (spec.max_bytes) text += fmt::format(":max_bytes={}", *spec.max_bytes);
  return text + "/" + spec.file;
}

OpenMode get_open_mode(const GroupSpec& spec) {
  if (spec.file.empty()) return OpenMode::kDirectory;
  return spec.file == "ctl" ? OpenMode::kWrite : OpenMode::kRead;
}

}  // namespace

Recorder::Recorder(Scheduler& scheduler, Cluster& cluster)
    : scheduler_(scheduler), cluster_(cluster), checker_(scheduler, cluster.get_model(), history_) {
  history_.node_faults.resize(cluster.get_options().model.node_count);
  cluster.get_model().on_write = [this](const ModelProcess& process, OperationIndex index) {
    checker_.check_effect(process, history_.operations.at(index));
  };
}

Operation& Recorder::open_group(const GroupSpec& spec) {
  history_.groups.push_back({spec, cluster_.get_epoch(), std::make_shared<Membership>()});
  Operation& operation = record_issue(OperationKind::kOpen, history_.groups.back());
  const std::string path = (spec.selects_nodes ? "nodes/@all/jobs/sim/"
                            : spec.is_view     ? "views/job/"
                                               : "jobs/sim/") +
                           format_relative_path(spec);
  Path parsed_path = parse_path(path).value();
  parsed_path.options.is_read_at_open = spec.is_read_at_open;
  parsed_path.options.client_id = spec.client_id;
  get_service().open_group(parsed_path, get_open_mode(spec),
                           [this, &operation](const Result<GroupHandle>& handle) {
                             record_return(operation);
                             checker_.check_open(operation, record_handle(*operation.group, handle),
                                                 handle ? get_service().get_undecided(*handle) : Undecided{});
                           });
  return operation;
}

Group& Recorder::open_subgroup(const Group& parent, const GroupSpec& spec) {
  history_.groups.push_back({spec, parent.epoch, parent.membership});
  Group& subgroup = history_.groups.back();
  const auto handle = get_service().open_subgroup(
      parent.handle.value(), parse_path(format_relative_path(spec)).value(), OpenMode::kWrite);
  checker_.check_subgroup(subgroup, parent, record_handle(subgroup, handle));
  return subgroup;
}

Operation& Recorder::read_group(Group& group) {
  Operation& operation = record_issue(OperationKind::kRead, group);
  get_service().read_group(group.handle.value(), make_report_callback(operation));
  return operation;
}

Operation& Recorder::write_group(Group& group) {
  Operation& operation = record_issue(OperationKind::kWrite, group);
  get_service().write_group(group.handle.value(), {.data = fmt::format("mark {}\n", operation.index)},
                            make_report_callback(operation));
  return operation;
}

void Recorder::close_group(Group& group) {
  scheduler_.print_trace("close a handle of open {}", group.membership->operations.front());
  get_service().close_group(std::exchange(group.handle, {}).value());
}

void Recorder::restore_group(Group& group) {
  if (!group.handle || is_open(group)) return;
  scheduler_.print_trace("restore a handle of open {}", group.membership->operations.front());
  const auto handle = get_service().restore_group(
      group.checkpoint, parse_path(format_relative_path(group.spec)).value().options);
  scheduler_.check(handle || group.epoch < cluster_.get_first_epoch_of_lineage(),
                   "promise 3: a group of the front end's lineage is lost");
  group.handle = handle ? std::optional(*handle) : std::nullopt;
  group.epoch = cluster_.get_epoch();
}

Operation& Recorder::record_issue(OperationKind kind, Group& group) {
  history_.operations.push_back({history_.operations.size(), kind, &group, scheduler_.get_time(),
                                 scheduler_.take_step(), cluster_.get_epoch()});
  Operation& operation = history_.operations.back();
  group.membership->operations.push_back(operation.index);
  constexpr std::array kKindNames{"open", "read", "write"};
  scheduler_.print_trace("operation {}: {} {} of open {}", operation.index,
                         kKindNames.at(static_cast<size_t>(kind)), format_relative_path(group.spec),
                         group.membership->operations.front());
  const DaemonProcess& front_end = cluster_.get_daemon(kFrontEndHost);
  scheduler_.schedule_after(
      group.spec.timeout + 1ns, [this, &operation, &front_end, pause_count = front_end.get_pause_count()] {
        scheduler_.check(
            operation.has_returned() || !front_end.is_alive() || front_end.get_pause_count() != pause_count,
            "promise 5: operation {} missed its deadline", operation.index);
      });
  return operation;
}

void Recorder::record_return(Operation& operation) {
  scheduler_.print_trace("operation {} returns", operation.index);
  scheduler_.check(!operation.has_returned(), "promise 1: operation {} returned twice", operation.index);
  operation.return_time = scheduler_.get_time();
  operation.return_step = scheduler_.take_step();
  if (operation.on_return) operation.on_return();
}

Callback<Report> Recorder::make_report_callback(Operation& operation) {
  return [this, &operation](const Result<Report>& report) {
    record_return(operation);
    checker_.check_report(operation, report);
  };
}

Result<std::string> Recorder::record_handle(Group& group, const Result<GroupHandle>& handle) {
  if (!handle) {
    scheduler_.print_trace("refused: {}", handle.error().message);
    return forward_error(handle);
  }
  group.handle = *handle;
  group.checkpoint = get_service().save_group(*handle);
  std::string members = get_service().format_members(*handle);
  scheduler_.print_trace("members: {}", members);
  return members;
}

}  // namespace tgfs::simulation
