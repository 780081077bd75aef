// `tgfs tail`: the last lines of a file on every node, through the acknowledged batches of `follow/`.
#include <absl/strings/str_split.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>
#include <list>
#include <map>
#include <set>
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

// A poll that fails for its size would fail again, and omitted batches come with the next one. JSON takes up
// to six bytes for each, and a link of 2 Mbit/s carries the second size within the default timeout.
constexpr uint64_t kMaxPollBytes = uint64_t{16} << 20;
constexpr uint64_t kMaxRemotePollBytes = uint64_t{1} << 20;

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

// The end of a node's printed lines, from which a new group can continue.
struct LogPosition {
  uint64_t inode_number = 0;  // 0 if the node has no file yet.
  uint64_t offset = 0;
  uint64_t checksum = 0;
  std::vector<std::string> rotated_files;  // Each as `INODE OFFSET CHECKSUM`.
};
using LogPositions = std::unordered_map<std::string, LogPosition>;

// The first line of a batch. docs/follow.md describes it.
struct BatchHeader {
  uint64_t round = 0;
  bool has_more = false;
  std::map<std::string, uint64_t, std::less<>> numbers;
  std::vector<std::string> gaps;
  std::optional<std::vector<std::string>> rotated_files;

  explicit BatchHeader(const std::string& line)
      : round(parse_leading_number(line)), has_more(line.ends_with(" more")) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    for (const std::string& word : words) {
      const size_t separator = word.find('=');
      if (separator == std::string::npos) continue;
      const std::string value = word.substr(separator + 1);
      if (word.starts_with("gap=")) {
        gaps.push_back(value);
      } else if (word.starts_with("rotated=")) {
        rotated_files.emplace();
        for (const auto& file : absl::StrSplit(value, ',', absl::SkipEmpty())) {
          std::ranges::replace(rotated_files->emplace_back(file), ':', ' ');
        }
      } else {
        numbers[word.substr(0, separator)] = parse_leading_number(value);
      }
    }
  }

  void update_position(LogPosition& position) const {
    if (numbers.contains("inode")) {
      position.inode_number = numbers.at("inode");
      position.offset = numbers.at("offset");
    }
    if (rotated_files) position.rotated_files = *rotated_files;
    if (numbers.contains("advance")) position.offset += numbers.at("advance");
    position.checksum = numbers.at("checksum");
  }
};

std::string_view describe_gap(std::string_view gap) {
  if (gap == "truncation") return "the file was truncated";
  if (gap == "rotation") return "another file may have had the name between two polls";
  if (gap == "start") return "the node server restarted before it had returned a line";
  if (gap == "unreadable") return "an earlier file with the name cannot be read";
  if (gap == "released") return "a rotated file, which may still have a writer, is no longer followed";
  return "the file was created, truncated or replaced while its node server was down";
}

// Follows the nodes of one open group.
class Follower {
 public:
  Follower(client::File file, bool should_follow, LogPositions& positions)
      : file_(std::move(file)), should_follow_(should_follow), positions_(positions) {}

  Result<GroupReport> read_batches() {
    has_more_ = false;
    if (const Status status = discard_write_report(); !status) return forward_error(status);
    Result<GroupReport> report = read_report(file_);
    if (!report) return report;
    // An omitted batch is not acknowledged, so the next read returns it again.
    const std::string omitted = report->get_members("omitted");
    std::erase_if(report->problems, [&](const Problem& problem) { return problem.members == omitted; });
    has_more_ = !omitted.empty();
    for (Problem& problem : report->problems) {
      if (const Status status = remove_finished_nodes(problem); !status) return forward_error(status);
      if (problem.error_name == "ENOENT") record_absent_files(problem.members);
    }
    std::erase_if(report->problems, [](const Problem& problem) { return problem.members.empty(); });
    if (member_count_ == UINT64_MAX) member_count_ = report->get_member_count();
    return report;
  }

  void print_problems(const GroupReport& report) { print_new_problems(report.problems, problem_keys_); }

  // Leaves `nodes` to another follower.
  void release_nodes(std::span<const std::string> nodes) {
    released_nodes_.insert(nodes.begin(), nodes.end());
  }

  bool has_nodes() const { return released_nodes_.size() < member_count_; }

  Result<std::string> format_new_lines(const GroupReport& report) {
    std::vector<ContentClass> batches = report.get_classes();
    for (ContentClass& batch : batches) {
      if (Status status = accept_batch(batch); !status) return forward_error(status);
    }
    for (const auto& [gap, names] : std::exchange(names_by_gap_, {}))
      print_diagnostic(fmt::format("{}: {}; lines may be missing", fold_names(names), describe_gap(gap)));
    return fold_lines(batches);
  }

  // Sends each of `nodes` its position, before the first read. Returns the nodes that have got it, and leaves
  // the others to another follower.
  Result<std::vector<std::string>> resume_nodes(std::span<const std::string> nodes) {
    constexpr size_t kNodesPerWrite = 1024;
    std::vector<std::string> resumed_nodes;
    member_count_ = nodes.size();
    while (!nodes.empty()) {
      std::string data = fmt::format("{}\n", ++round_);
      size_t node_count = 0;
      while (node_count < std::min(kNodesPerWrite, nodes.size()) && data.size() < TGFS_MAX_WRITE_BYTES / 2) {
        const std::string& name = nodes[node_count++];
        if (const auto found = positions_.find(name); found != positions_.end()) {
          const auto& [inode_number, offset, checksum, rotated_files] = found->second;
          data += fmt::format("resume {} {} {} {}\n", inode_number, offset, checksum, fold_names({&name, 1}));
          for (const std::string& file : rotated_files)
            data += fmt::format("rotated {} {}\n", file, fold_names({&name, 1}));
        }
      }
      const auto names = nodes.first(node_count);
      nodes = nodes.subspan(node_count);
      const auto confirmed = write_and_parse_report(file_, data).and_then([](const GroupReport& report) {
        return NameSet::parse(report.get_members("ok"));
      });
      for (const std::string& name : names) {
        if (confirmed && confirmed->contains(name)) {
          resumed_nodes.push_back(name);
          if (!positions_.contains(name)) names_by_gap_["start"].push_back(name);
        } else {
          released_nodes_.insert(name);
        }
      }
    }
    return resumed_nodes;
  }

  // Makes each node pin the file that has the name now. A node that fails is reported by the next read.
  void poll_rotations() { std::ignore = send_write(""); }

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
    std::optional<uint64_t> printed_round;  // Of the last batch that needed an acknowledgement.
    bool has_ended = false;
  };

  // Removes the nodes from which this follower expects no more lines.
  Status remove_finished_nodes(Problem& problem) const {
    if (released_nodes_.empty() && (should_follow_ || progress_by_node_.empty())) return {};
    Result<std::vector<std::string>> names = client::expand_set(problem.members);
    if (!names) return forward_error(names);
    std::erase_if(*names, [this](const std::string& name) {
      const auto progress = progress_by_node_.find(name);
      return released_nodes_.contains(name) ||
             (progress != progress_by_node_.end() && progress->second.has_ended);
    });
    problem.members = fold_names(*names);
    return {};
  }

  // Reduces `batch` to the lines to print and the members for which they are new.
  Status accept_batch(ContentClass& batch) {
    const size_t header_size = batch.content.find('\n');
    const BatchHeader header(batch.content.substr(0, header_size));
    const uint64_t round = header.round;
    const bool is_last = !header.has_more;
    batch.content.erase(0, header_size + 1);
    const size_t whole_lines_size = batch.content.rfind('\n') + 1;
    if (should_follow_ || !is_last) batch.content.resize(whole_lines_size);

    const Result<std::vector<std::string>> names = client::expand_set(batch.members);
    if (!names) return forward_error(names);
    std::vector<std::string> new_names;
    for (const std::string& name : *names) {
      if (released_nodes_.contains(name)) continue;
      NodeProgress& progress = progress_by_node_[name];
      if (!progress.has_ended && progress.printed_round != round) {
        new_names.push_back(name);
        if (!header.numbers.empty()) header.update_position(positions_[name]);
        for (const std::string& gap : header.gaps) names_by_gap_[gap].push_back(name);
      }
      progress.has_ended |= is_last && !should_follow_;
      has_more_ |= !is_last && !progress.has_ended;
      if (whole_lines_size == 0 && header.numbers.empty()) continue;
      progress.printed_round = round;
      received_names_by_round_[round].push_back(name);
    }
    if (new_names.empty()) batch.content.clear();
    if (new_names.size() == names->size()) return {};
    return client::fold_set(new_names).map([&](const std::string& members) { batch.members = members; });
  }

  // All lines of a file that appears later are new.
  void record_absent_files(const std::string& nodes) {
    if (nodes == std::exchange(absent_nodes_, nodes)) return;
    for (const std::string& name : client::expand_set(nodes).value_or(std::vector<std::string>()))
      positions_.try_emplace(name);
  }

  Status send_write(std::string_view data) {
    if (Status status = discard_write_report(); !status) return status;
    const Status status = file_.write(data);
    const bool has_report = status || (status.error().code == EIO && !file_.is_complete());
    // After a timeout the next read may return a report or the batches, which can be discarded too.
    has_write_report_ = has_report || status.error().code == ETIMEDOUT;
    return has_report ? discard_write_report() : status;
  }

  Status discard_write_report() {
    if (!has_write_report_) return {};
    return file_.read_all().map([this](std::string_view /*report*/) { has_write_report_ = false; });
  }

  Status write_acknowledgement(uint64_t batch_round, std::span<const std::string> names) {
    const Result<std::string> nodes = client::fold_set(names);
    if (!nodes) return forward_error(nodes);
    const std::string data = fmt::format("{}\n{} {}\n", ++round_, batch_round, *nodes);
    if (data.size() <= TGFS_MAX_WRITE_BYTES) return send_write(data);
    const size_t middle = names.size() / 2;
    return write_acknowledgement(batch_round, names.first(middle)).and_then([&] {
      return write_acknowledgement(batch_round, names.subspan(middle));
    });
  }

  client::File file_;
  const bool should_follow_;
  LogPositions& positions_;
  uint64_t round_ = 0;
  bool has_more_ = false;
  bool has_write_report_ = false;  // That has yet to be read.
  uint64_t member_count_ = UINT64_MAX;
  std::string absent_nodes_;
  std::map<std::string, std::vector<std::string>> names_by_gap_;
  std::set<std::string> released_nodes_;
  std::set<std::string> problem_keys_;
  std::unordered_map<std::string, NodeProgress> progress_by_node_;
  std::map<uint64_t, std::vector<std::string>> received_names_by_round_;
};

// A restarted node server has left its group, so it gets a new one. A node that this open misses stays with
// `follower`, whose next poll tries again.
Status reopen_restarted_nodes(client::Session& session, const std::string& path, const GroupReport& report,
                              Follower& follower, std::list<Follower>& followers, LogPositions& positions) {
  // The node's file system has the same error for a file that another host has removed.
  const auto problem = std::ranges::find_if(report.problems, [](const Problem& candidate) {
    return candidate.error_name == "ESTALE" &&
           candidate.message.find(std::strerror(ESTALE)) == std::string::npos;
  });
  if (problem == report.problems.end()) return {};
  const std::string& members = problem->members;
  std::string suffix = path.substr(path.find(':'));
  // The quorum applies to the first open, which has all nodes.
  if (const size_t index = suffix.find(":quorum="); index < suffix.find('/'))
    suffix.erase(index, suffix.find_first_of(":/", index + 1) - index);
  auto file = session.open_file(fmt::format("nodes/@{}{}", members, suffix), O_RDWR | O_CREAT);
  if (!file) return file.error().code == ENOTCONN ? forward_error(file) : Status();
  Follower successor(std::move(*file), /*should_follow=*/true, positions);
  const Result<std::vector<std::string>> nodes =
      client::expand_set(members).and_then([&](const auto& names) { return successor.resume_nodes(names); });
  if (!nodes) return forward_error(nodes);
  if (nodes->empty()) return {};
  follower.release_nodes(*nodes);
  followers.push_back(std::move(successor));
  print_diagnostic(fold_names(*nodes) + ": following again");
  return {};
}

// Sleeps for `interval`. If the reader of the output has exited, ends the process as the next write would.
Status wait_for_next_poll(Duration interval) {
  const TimePoint deadline = Clock::now() + interval;
  pollfd output{.fd = STDOUT_FILENO};
  for (TimePoint now = Clock::now(); now < deadline; now = Clock::now()) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::min<Duration>(deadline - now, std::chrono::hours(1)));
    if (poll(&output, 1, static_cast<int>(timeout.count())) <= 0) continue;
    std::ignore = std::raise(SIGPIPE);
    return make_error(EPIPE, "cannot write to standard output: its reader has exited");
  }
  return {};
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
  const Result<std::string> path =
      build_export_path(arguments.selection, "follow", arguments.file,
                        fmt::format(":tail={}:max_bytes={}:cursor={}", arguments.line_count,
                                    session.is_remote() ? kMaxRemotePollBytes : kMaxPollBytes,
                                    arguments.should_follow ? "resumable" : "snapshot"));
  if (!path) return forward_error(path);
  // In `follow/`, O_CREAT creates nothing: it includes the nodes where the file has yet to appear.
  Result<client::File> file =
      open_group(session, *path, arguments.file, O_RDWR | (arguments.should_follow ? O_CREAT : 0));
  if (!file) return forward_error(file);
  LogPositions positions;
  std::list<Follower> followers;
  followers.emplace_back(std::move(*file), arguments.should_follow, positions);
  bool is_complete = true;
  bool is_first_read = true;
  const auto poll_follower = [&](Follower& follower) -> Status {
    Result<GroupReport> report = follower.read_batches();
    if (!report) return forward_error(report);
    Status status = follower.format_new_lines(*report).and_then([&](const std::string& lines) {
      return arguments.should_follow ? print_while_polling(lines, followers, arguments.interval)
                                     : write_output(lines);
    });
    if (status && is_first_read) status = add_unmatched_nodes(session, *path, *report);
    if (!status) return status;
    is_first_read = false;
    follower.print_problems(*report);
    is_complete &= report->problems.empty();
    if (!arguments.should_follow) return follower.has_more() ? follower.acknowledge_batches() : Status();
    return follower.acknowledge_batches().and_then(
        [&] { return reopen_restarted_nodes(session, *path, *report, follower, followers, positions); });
  };
  for (bool was_refused = false;;) {
    bool is_refused = false;
    for (Follower& follower : followers) {
      const Status status = poll_follower(follower);
      if (status) continue;
      // The nodes keep their batches while other clients use the front end's memory.
      const int code = status.error().code;
      if (!arguments.should_follow || (code != ENOMEM && code != ETIMEDOUT && code != EAGAIN))
        return forward_error(status);
      if (!std::exchange(is_refused, true) && !was_refused)
        print_diagnostic(status.error().message + "; retrying");
    }
    was_refused = is_refused;
    const bool has_more = std::ranges::any_of(followers, &Follower::has_more);
    if (!arguments.should_follow && !has_more) return get_exit_status(is_complete);
    followers.remove_if(std::not_fn(&Follower::has_nodes));
    if (is_refused) std::ranges::for_each(followers, &Follower::poll_rotations);
    if (const Status status = has_more && !is_refused ? Status() : wait_for_next_poll(arguments.interval);
        !status)
      return forward_error(status);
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
      ->capture_default_str()
      ->check([](const std::string& text) {
        return text.starts_with('+') ? "+N, which selects the lines from line N on, is not supported" : "";
      });
  command.add_flag("-f,-F,--follow", arguments->should_follow,
                   "Keeps printing new lines, also after rotation.");
  add_duration_option(command, "--interval", arguments->interval, "The time between polls (default: 500ms).");
}

}  // namespace tgfs::tools
