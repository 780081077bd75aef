#include "simulator/lookup_client.h"

namespace tgfs::simulation {
namespace {

using Names = std::set<std::string>;

// Returns the ranks in `ranks` that have had one process since `step`.
Names list_live_ranks(const Model& model, Range ranks, Step step) {
  Names names;
  for (uint64_t rank = ranks.begin; rank < ranks.end; ++rank) {
    const ModelProcess& process = model.get_latest_process(rank);
    if (process.start_step < step && process.exit_step == kNoStep) names.insert(std::to_string(rank));
  }
  return names;
}

struct Lookup {
  std::string path;
  bool is_directory = true;
  // Returns the entries that the path has had since the step, or for a file any name if it has existed.
  std::function<Names(Step)> list_entries;
};

Lookup draw_lookup(Scheduler& scheduler, const Model& model) {
  const uint32_t rank_count = model.get_options().rank_count;
  const std::string job = scheduler.draw_one({"jobs/sim", "views/job"});
  const uint64_t rank = scheduler.draw_below(rank_count);
  const auto list_files = [&model](Range ranks) {
    return [&model, ranks](Step step) {
      return list_live_ranks(model, ranks, step).empty() ? Names{} : Names{"ctl", "stack", "status"};
    };
  };
  const uint32_t node = scheduler.draw_below(model.get_options().node_count);
  Names file_nodes;
  for (uint32_t index = 0; index < model.get_options().node_count; ++index) {
    if (has_data_file(index)) file_nodes.insert(get_node_name(index));
  }
  return scheduler.draw_one<Lookup>(
      {{job, true,
        [&model, rank_count](Step step) {
          return list_live_ranks(model, {0, rank_count}, step);
        }},
       {fmt::format("{}/{}", job, rank), true, list_files({rank, rank + 1})},
       {fmt::format("{}/@{}-{}", job, rank, rank_count), true, list_files({rank, rank_count})},
       {fmt::format("{}/@{}:where=stack~main", job, rank), true, list_files({rank, rank + 1})},
       {fmt::format("{}/@{}:where=stack~main/ctl", job, rank), false, list_files({rank, rank + 1})},
       {"views/data/file", true, [file_nodes](Step /*step*/) { return file_nodes; }},
       {"views/data/file/@" + get_node_name(node), false,
        [node](Step /*step*/) { return has_data_file(node) ? Names{"file"} : Names{}; }}});
}

}  // namespace

void issue_random_lookup(Scheduler& scheduler, Cluster& cluster, const History& history) {
  const Lookup lookup = draw_lookup(scheduler, cluster.get_model());
  Path path = parse_path(lookup.path).value();
  path.options.timeout = scheduler.draw_one<Duration>({20ms, 400ms, 5s, 5s});
  const bool is_listing = lookup.is_directory && scheduler.draw_percent(60);
  const std::string description = fmt::format("the {} of {}", is_listing ? "listing" : "lookup", lookup.path);
  scheduler.print_trace("{} starts", description);
  const auto has_returned = std::make_shared<bool>(false);
  // `entries` is empty for a lookup and for a partial listing.
  const auto check_result = [&scheduler, &history, lookup, description, has_returned,
                             step = scheduler.take_step()](const Result<std::optional<Names>>& entries) {
    scheduler.print_trace("{} returns {}", description, entries ? "" : entries.error().message);
    scheduler.check(!std::exchange(*has_returned, true), "promise 1: {} returned twice", description);
    const Names expected = lookup.list_entries(step);
    const bool is_right = entries ? !*entries || std::ranges::includes(**entries, expected)
                                  : entries.error().code != ENOENT || expected.empty();
    scheduler.check(is_right || history.has_lost_record, "undecided: {} lacks an existing name", description);
  };
  const DaemonProcess& front_end = cluster.get_daemon(kFrontEndHost);
  scheduler.schedule_after(path.options.timeout + 1ns, [&scheduler, &front_end, description, has_returned,
                                                        pause_count = front_end.get_pause_count()] {
    scheduler.check(*has_returned || !front_end.is_alive() || front_end.get_pause_count() != pause_count,
                    "promise 5: {} missed its deadline", description);
  });
  GroupService& service = cluster.get_front_end().get_group_service();
  if (!is_listing) {
    return service.stat_path(path, [check_result](const Result<FileStatus>& status) {
      check_result(status.map([](const FileStatus& /*status*/) { return std::optional<Names>(); }));
    });
  }
  service.list_directory(path, [check_result](const Result<Listing>& result) {
    check_result(result.map([](const Listing& listing) {
      Names names;
      for (size_t index = 0; index < listing.size(); ++index) names.insert(listing.get_entry(index).name);
      return listing.undecided.missing_nodes.count == 0 ? std::optional(names) : std::nullopt;
    }));
  });
}

}  // namespace tgfs::simulation
