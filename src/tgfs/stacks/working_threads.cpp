#include "tgfs/stacks/working_threads.h"

#include <algorithm>

#include "base/evidence/calls.h"
#include "base/evidence/evidence.h"

namespace tgfs::stacks {
namespace {

using Frames = std::vector<std::string>;

// Of Asio, of a stripped Ray, of asyncio before and from Python 3.11, and of libuv.
constexpr auto kEventLoopFrames =
    std::to_array<std::string_view>({"boost::asio::detail::epoll_reactor::run", "[_raylet.", "_run_once",
                                     "BaseEventLoop._run_once", "uv__io_poll"});
constexpr size_t kMaxLoopDepth = 6;  // From the innermost frame.

// Only the file `evidence` tells the threads of the program from those of libraries.
std::map<Frames, RangeSet> read_working_threads(client::Session& session, const Options& options,
                                                RankNames& rank_names) {
  auto file = session.open_file(options.format_selection(options.ranks) + ":format=json/evidence");
  const auto classes = file.and_then(tools::read_report).map(&tools::GroupReport::get_classes);
  std::map<Frames, RangeSet> ranks_by_frames;
  for (const tools::ContentClass& content_class : classes.value_or(std::vector<tools::ContentClass>())) {
    auto threads = evidence::parse_evidence(content_class.content).value_or(evidence::Evidence()).threads;
    const auto thread = std::ranges::find_if(threads, [](const evidence::Thread& candidate) {
      return candidate.index != 0 && !candidate.child_index && !candidate.is_library_thread;
    });
    if (thread == threads.end()) continue;
    for (std::string& frame : thread->frames) {
      if (!options.shows_lines) frame.resize(evidence::get_function_name(frame).size());
    }
    ranks_by_frames[thread->frames] |= rank_names.parse_set(content_class.members);
  }
  return ranks_by_frames;
}

bool is_in_event_loop(const StackClass& stack_class) {
  const auto frames = std::span(stack_class.frames).last(std::min(stack_class.frames.size(), kMaxLoopDepth));
  const auto is_loop_frame = [](const std::string& frame) {
    return std::ranges::any_of(kEventLoopFrames,
                               [&](std::string_view name) { return frame.starts_with(name); });
  };
  return std::ranges::any_of(frames, is_loop_frame) && frames.back().find("epoll_") != std::string::npos;
}

}  // namespace

bool needs_working_threads(const Options& options, const Report& report) {
  return options.sample_count == 1 && options.cut == kCommunicationCut && !options.shows_threads &&
         !options.shows_children && !options.shows_native_frames &&
         std::ranges::any_of(report.classes, is_in_event_loop);
}

void append_working_threads(client::Session& session, const Options& options, Report& report) {
  const auto threads = read_working_threads(session, options, report.rank_names);
  std::vector<StackClass> classes;
  for (StackClass& stack_class : report.classes) {
    if (is_in_event_loop(stack_class)) {
      RangeSet remaining_ranks = stack_class.ranks.get_values();
      for (const auto& [frames, thread_ranks] : threads) {
        const RangeSet ranks = thread_ranks & remaining_ranks;
        if (ranks.empty()) continue;
        remaining_ranks -= ranks;
        Frames& all_frames = classes.emplace_back(StackClass{stack_class.frames, ranks}).frames;
        all_frames.emplace_back("[working thread]");
        all_frames.insert(all_frames.end(), frames.begin(), frames.end());
      }
      stack_class.ranks = std::move(remaining_ranks);
    }
    if (!stack_class.ranks.empty()) classes.push_back(std::move(stack_class));
  }
  std::ranges::sort(classes, {},
                    [](const StackClass& item) { return std::pair(item.ranks.size(), item.ranks.front()); });
  report.classes = std::move(classes);
}

}  // namespace tgfs::stacks
