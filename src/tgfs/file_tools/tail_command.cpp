// `tgfs tail`: the last lines of a file on every node, through the acknowledged batches of `follow/`.
#include <future>
#include <list>
#include <map>
#include <set>
#include <thread>
#include <unordered_map>

#include "base/common/parsing.h"
#include "base/sets/name_set.h"
#include "tgfs/command/options.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_tools.h"
#include "tgfs/file_tools/line_folding.h"
#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {
namespace {

struct TailArguments {
  Selection selection;
  std::string file;
  uint32_t line_count = 10;
  bool should_follow = false;
  Duration interval = std::chrono::milliseconds(500);
};

// Prints the problems that the previous read did not have. Messages are not compared: they hold durations.
void print_new_problems(std::span<const Problem> problems, std::set<std::string>& known_keys) {
  const std::set<std::string> previous_keys = std::exchange(known_keys, {});
  for (const Problem& problem : problems) {
    const std::string& key = *known_keys.insert(problem.error_name + problem.members).first;
    if (!previous_keys.contains(key)) print_problems({&problem, 1});
  }
}

// Follows the nodes of one open group.
class Follower {
 public:
  Follower(client::File file, bool should_follow) : file_(std::move(file)), should_follow_(should_follow) {}

  Result<GroupReport> read_batches() {
    Result<GroupReport> report = read_report(file_);
    if (!report) return report;
    // An omitted batch is not acknowledged, so the next read returns it again.
    const std::string omitted = report->get_members("omitted");
    std::erase_if(report->problems, [&](const Problem& problem) { return problem.members == omitted; });
    has_more_ = !omitted.empty();
    for (Problem& problem : report->problems) {
      if (const Status status = remove_released_nodes(problem); !status) return forward_error(status);
    }
    std::erase_if(report->problems, [](const Problem& problem) { return problem.members.empty(); });
    member_count_ = report->get_member_count();
    return report;
  }

  void print_problems(const GroupReport& report) { print_new_problems(report.problems, problem_keys_); }

  // Leaves `nodes` to another follower.
  Status release_nodes(const std::string& nodes) {
    return client::expand_set(nodes).map([this](const std::vector<std::string>& names) {
      released_nodes_.insert(names.begin(), names.end());
    });
  }

  bool has_nodes() const { return released_nodes_.size() < member_count_; }

  Result<std::string> format_new_lines(const GroupReport& report) {
    std::vector<ContentClass> batches = report.get_classes();
    for (ContentClass& batch : batches) {
      if (Status status = accept_batch(batch); !status) return forward_error(status);
    }
    return fold_lines(batches);
  }

  // Makes each node pin the file that has the name now. A node that fails is reported by the next read.
  void poll_rotations() { std::ignore = file_.write_and_read_report(""); }

  // A node that misses the acknowledgement returns its batch again, and is acknowledged again.
  Status acknowledge_batches() {
    for (const auto& [round, names] : std::exchange(received_names_by_round_, {})) {
      if (Status status = write_acknowledgement(round, names); !status) return status;
    }
    return {};
  }

  bool has_more() const { return has_more_; }

 private:
  struct NodeProgress {
    std::optional<uint32_t> printed_round;  // Of the last batch with a whole line.
    bool has_ended = false;
  };

  Status remove_released_nodes(Problem& problem) const {
    if (released_nodes_.empty()) return {};
    Result<std::vector<std::string>> names = client::expand_set(problem.members);
    if (!names) return forward_error(names);
    std::erase_if(*names, [this](const std::string& name) { return released_nodes_.contains(name); });
    problem.members = fold_names(*names);
    return {};
  }

  // Reduces `batch` to the lines to print and the members for which they are new.
  Status accept_batch(ContentClass& batch) {
    const std::string header = batch.content.substr(0, batch.content.find('\n'));
    const auto round = static_cast<uint32_t>(parse_leading_number(header));
    const bool is_last = !header.ends_with(" more");
    batch.content.erase(0, header.size() + 1);
    const size_t whole_lines_size = batch.content.rfind('\n') + 1;
    if (should_follow_ || !is_last) batch.content.resize(whole_lines_size);

    const Result<std::vector<std::string>> names = client::expand_set(batch.members);
    if (!names) return forward_error(names);
    std::vector<std::string> new_names;
    for (const std::string& name : *names) {
      if (released_nodes_.contains(name)) continue;
      NodeProgress& progress = progress_by_node_[name];
      if (!progress.has_ended && progress.printed_round != round) new_names.push_back(name);
      progress.has_ended |= is_last && !should_follow_;
      has_more_ |= !is_last && !progress.has_ended;
      if (whole_lines_size == 0) continue;
      progress.printed_round = round;
      received_names_by_round_[round].push_back(name);
    }
    if (new_names.empty()) batch.content.clear();
    if (new_names.size() == names->size()) return {};
    return client::fold_set(new_names).map([&](const std::string& members) { batch.members = members; });
  }

  Status write_acknowledgement(uint32_t batch_round, std::span<const std::string> names) {
    const Result<std::string> nodes = client::fold_set(names);
    if (!nodes) return forward_error(nodes);
    const std::string data = fmt::format("{}\n{} {}\n", ++round_, batch_round, *nodes);
    if (data.size() <= TGFS_MAX_WRITE_BYTES)
      return file_.write_and_read_report(data).map([](const client::Content&) {});
    const size_t middle = names.size() / 2;
    return write_acknowledgement(batch_round, names.first(middle)).and_then([&] {
      return write_acknowledgement(batch_round, names.subspan(middle));
    });
  }

  client::File file_;
  const bool should_follow_;
  uint32_t round_ = 0;
  bool has_more_ = false;
  uint64_t member_count_ = 0;
  std::set<std::string> released_nodes_;
  std::set<std::string> problem_keys_;
  std::unordered_map<std::string, NodeProgress> progress_by_node_;
  std::map<uint32_t, std::vector<std::string>> received_names_by_round_;
};

// A restarted node server has left its group, so it gets a new one. A node that this open misses stays with
// `follower`, whose next poll tries again.
Status reopen_restarted_nodes(client::Session& session, const std::string& path, const GroupReport& report,
                              Follower& follower, std::list<Follower>& followers) {
  const auto problem = std::ranges::find(report.problems, "ESTALE", &Problem::error_name);
  if (problem == report.problems.end()) return {};
  const size_t options_index = path.find(':');
  auto file = session.open_file(fmt::format("nodes/@{}{}", problem->members, path.substr(options_index)),
                                O_RDWR | O_CREAT);
  if (!file) return {};
  const Result<GroupReport> first_report = read_report(*file);  // Consumes no line.
  const std::string nodes = first_report ? first_report->get_members("ok") : "";
  if (nodes.empty()) return {};
  Follower& successor = followers.emplace_back(std::move(*file), /*should_follow=*/true);
  for (const char* outcome : {"failed", "timed_out", "omitted"}) {
    if (Status status = successor.release_nodes(first_report->get_members(outcome)); !status) return status;
  }
  print_diagnostic(nodes + ": following again from the last lines; some may be repeated or missing");
  return follower.release_nodes(nodes);
}

// A slow consumer blocks the output. The polls go on meanwhile, or a rotation could pass unseen.
Status print_while_polling(const std::string& lines, std::list<Follower>& followers, Duration interval) {
  if (lines.empty()) return {};
  std::future<Status> output = std::async(std::launch::async, [&] { return write_output(lines); });
  while (output.wait_for(interval) != std::future_status::ready)
    std::ranges::for_each(followers, &Follower::poll_rotations);
  return output.get();
}

Result<ExitStatus> run_tail(client::Session& session, const TailArguments& arguments) {
  const Result<std::string> path = build_export_path(arguments.selection, "follow", arguments.file,
                                                     fmt::format(":tail={}", arguments.line_count));
  if (!path) return forward_error(path);
  // In `follow/`, O_CREAT creates nothing: it includes the nodes where the file has yet to appear.
  Result<client::File> file =
      open_group(session, *path, arguments.file, O_RDWR | (arguments.should_follow ? O_CREAT : 0));
  if (!file) return forward_error(file);
  std::list<Follower> followers;
  followers.emplace_back(std::move(*file), arguments.should_follow);
  bool is_complete = true;
  for (bool is_first_read = true;;) {
    for (Follower& follower : followers) {
      Result<GroupReport> report = follower.read_batches();
      if (!report) return forward_error(report);
      Status status = follower.format_new_lines(*report).and_then([&](const std::string& lines) {
        return arguments.should_follow ? print_while_polling(lines, followers, arguments.interval)
                                       : write_output(lines);
      });
      if (status && std::exchange(is_first_read, false))
        status = add_unmatched_nodes(session, *path, *report);
      if (!status) return forward_error(status);
      follower.print_problems(*report);
      is_complete &= report->problems.empty();
      if (!arguments.should_follow && !follower.has_more()) return get_exit_status(is_complete);
      status = follower.acknowledge_batches();
      if (status && arguments.should_follow)
        status = reopen_restarted_nodes(session, *path, *report, follower, followers);
      if (!status) return forward_error(status);
    }
    followers.remove_if(std::not_fn(&Follower::has_nodes));
    if (std::ranges::none_of(followers, &Follower::has_more)) std::this_thread::sleep_for(arguments.interval);
  }
}

}  // namespace

void add_tail_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<TailArguments>();
  CLI::App& command =
      add_tool(command_line, "tail", "Prints the last lines of a file on every node, and folds equal lines.",
               arguments, run_tail);
  command.add_option("FILE", arguments->file, "EXPORT/PATH on each node.")->required();
  command.add_option("-n,--lines", arguments->line_count, "The number of lines from each node.")
      ->capture_default_str();
  command.add_flag("-f,-F,--follow", arguments->should_follow,
                   "Keeps printing new lines, also after rotation.");
  add_duration_option(command, "--interval", arguments->interval, "The time between polls (default: 500ms).");
}

}  // namespace tgfs::tools
