#include "tgfs/diagnosis/explanation.h"

namespace tgfs::diagnosis {
namespace {

using evidence::Peer;
using evidence::Thread;
using evidence::WaitKind;

constexpr size_t kMaxStackCount = 3;  // Of a suspect whose ranks are at several positions.

std::string get_location(const Thread& thread) {
  if (!thread.location.empty()) return thread.location;
  const auto python_frame =
      std::find_if(thread.frames.rbegin(), thread.frames.rend(), evidence::is_python_frame);
  if (python_frame != thread.frames.rend()) return *python_frame;
  return thread.frames.empty() ? "an unknown function" : thread.frames.back();
}

// Names the thread that has the state, unless it is the main thread.
std::string describe_location(const Thread& thread) {
  std::string text = get_location(thread);
  if (!thread.library_location.empty()) text = fmt::format("{} below {}", thread.library_location, text);
  if (thread.child_index) return fmt::format("{} (child process {})", text, *thread.child_index);
  return thread.index != 0 ? fmt::format("{} (thread {})", text, thread.index) : text;
}

std::string describe_wait(const evidence::Wait& wait) {
  const auto name_object = [&](std::string_view kind) {
    return wait.object.empty() ? fmt::format("a {}", kind) : fmt::format("the {} {}", kind, wait.object);
  };
  switch (wait.kind) {
    case WaitKind::kSleep:
      return "the end of a sleep";
    case WaitKind::kSignal:
      return "a signal";
    case WaitKind::kMutex:
      if (wait.peer.kind == Peer::Kind::kExitedThread) return "a mutex whose owner no longer exists";
      return wait.peer.kind == Peer::Kind::kThread
                 ? fmt::format("a mutex that thread {} owns", wait.peer.number)
                 : "a mutex";
    case WaitKind::kJoin:
      return fmt::format("the end of thread {}", wait.peer.number);
    case WaitKind::kGil:
      return fmt::format("the GIL, which thread {} holds", wait.peer.number);
    case WaitKind::kCondition:
      return "a lock or condition";
    case WaitKind::kChild:
      return "a child process";
    case WaitKind::kPipe:
      return name_object("pipe");
    case WaitKind::kSocket:
      return name_object("socket");
    case WaitKind::kConnection:
      return "a connection";
    case WaitKind::kTerminal:
      return name_object("terminal");
    case WaitKind::kFile:
      return name_object("file");
    case WaitKind::kFileLock:
      return wait.object.empty() ? "a file lock" : "the lock of " + wait.object;
    default:
      return wait.system_call.empty() ? "the kernel" : wait.system_call;
  }
}

std::string describe_deadlock(const Finding& finding) {
  std::vector<std::string> waits;
  for (const Thread* thread : finding.chain) {
    if (thread->wait.peer.kind != Peer::Kind::kThread && thread != finding.chain.back()) continue;
    waits.push_back(fmt::format("{} waits in {} for {}", format_thread_name(*thread), get_location(*thread),
                                describe_wait(thread->wait)));
  }
  return fmt::to_string(fmt::join(waits, "; "));
}

// Returns `in MPI_Recv`, or `for a socket`.
std::string describe_call(const Finding& finding) {
  if (finding.call) return "in " + finding.call->name;
  return "for " + describe_wait(finding.get_last_thread().wait);
}

std::vector<std::string> list_frames(const Finding& finding) {
  std::vector<std::string> frames;
  for (const Thread* thread : finding.chain) {
    if (thread != finding.chain.front()) frames.push_back(fmt::format("[{}]", format_thread_name(*thread)));
    frames.insert(frames.end(), thread->frames.begin(), thread->frames.end());
    if (thread != finding.chain.back() || thread->loop_locations.empty()) continue;
    frames.emplace_back("[also in this loop]");
    frames.insert(frames.end(), thread->loop_locations.begin(), thread->loop_locations.end());
  }
  for (const Thread* thread : finding.unusual_threads) {
    frames.push_back(fmt::format("[also {}]", format_thread_name(*thread)));
    frames.insert(frames.end(), thread->frames.begin(), thread->frames.end());
  }
  return frames;
}

}  // namespace

std::string Explainer::format_subject(const RangeSet& ranks, std::string_view singular,
                                      std::string_view plural) const {
  return ranks.size() == 1 ? fmt::format("Rank {} {}", format_set_(ranks), singular)
                           : fmt::format("Ranks {} {}", format_set_(ranks), plural);
}

std::string Explainer::describe_group(const RankGroup& group) const {
  const auto start_clause = [&](std::string_view singular, std::string_view plural) {
    return format_subject(group.ranks, singular, plural);
  };
  if (group.has_exited()) return start_clause("has exited", "have exited");
  const Finding& finding = group.finding;
  const Thread& thread = finding.get_last_thread();
  std::string location = describe_location(thread);
  // The frames of a library's thread or of a child do not tell which line of the program waits for it.
  if (const Thread& main_thread = *finding.chain.front();
      (thread.is_library_thread || thread.child_index) && !main_thread.is_library_thread)
    location += " on behalf of " + get_location(main_thread);
  switch (finding.state) {
    case State::kDeadlocked:
      return fmt::format("{} deadlocked ({})", start_clause("is", "are"), describe_deadlock(finding));
    case State::kStopped:
      return fmt::format("{} stopped by {} in {}", start_clause("is", "are"),
                         thread.wait.object.empty() ? "a signal" : thread.wait.object, location);
    case State::kAdvances:
      return fmt::format("{} in {}", start_clause("advances", "advance"), location);
    case State::kLoops:
      return fmt::format("{} not left {} in {} samples and {} the same states{}", start_clause("has", "have"),
                         location, observation_.sample_count, group.ranks.size() == 1 ? "repeats" : "repeat",
                         thread.activity == evidence::Activity::kChanges ? " but for a counter" : "");
    case State::kPolls:
      return fmt::format("{} in {} without progress", start_clause("polls", "poll"), location);
    case State::kNeedsSamples:
      return fmt::format("{} in {}", start_clause("runs", "run"), location);
    default:
      return fmt::format("{} {} {} {}", start_clause("waits", "wait"), describe_call(finding),
                         finding.call ? "from" : "in", location);
  }
}

std::string Explainer::describe_other_ranks(const RankGroup& suspect) const {
  const RankGroup* largest = nullptr;
  uint64_t largest_count = 0;
  for (const RankGroup& group : groups_) {
    const uint64_t count =
        group.ranks.size() - (group.ranks.contains(suspect.ranks.front()) ? suspect.ranks.size() : 0);
    if (group.has_exited() || group.finding.state < State::kAwaitsRankLock || count <= largest_count)
      continue;
    largest = &group;
    largest_count = count;
  }
  if (largest == nullptr) return "";
  const Finding& finding = largest->finding;
  const std::string_view verb = largest_count == 1 ? "rank waits" : "ranks wait";
  const Thread& thread = finding.get_last_thread();
  const bool has_other_call =
      suspect.finding.call && finding.call && suspect.finding.call->name != finding.call->name;
  if (!suspect.has_exited() && !has_other_call &&
      suspect.finding.get_last_thread().location == thread.location) {
    const auto& frames = suspect.finding.get_last_thread().frames;
    const auto [own_caller, other_caller] = std::ranges::mismatch(frames, thread.frames);
    if (own_caller == frames.end() || other_caller == thread.frames.end() ||
        suspect.finding.state != finding.state)
      return fmt::format(", while {} {} there {}", largest_count, verb, describe_call(finding));
    return fmt::format(" through {}, while {} {} there through {}", *own_caller, largest_count, verb,
                       *other_caller);
  }
  return fmt::format(", while {} {} {} {} {}", largest_count, verb, describe_call(finding),
                     finding.call ? "from" : "in", describe_location(finding.get_last_thread()));
}

std::string Explainer::describe_mismatch(const Mismatch& mismatch) const {
  std::string other = format_subject(mismatch.other_ranks, "uses", "use");
  other.front() = 'r';
  if (!mismatch.is_message) {
    return fmt::format("{} {}, but {} {}", format_subject(mismatch.ranks, "uses", "use"), mismatch.value,
                       other, mismatch.other_value);
  }
  const bool is_one_receiver = mismatch.other_ranks.size() == 1;
  return fmt::format(
      "{} {} to rank{} {}, which receive{} {} from {}", format_subject(mismatch.ranks, "sends", "send"),
      mismatch.value, is_one_receiver ? "" : "s", format_set_(mismatch.other_ranks),
      is_one_receiver ? "s" : "", mismatch.other_value, mismatch.ranks.size() == 1 ? "it" : "them");
}

Suspect Explainer::explain_suspect(const Culprits& culprits) const {
  const auto lowest = std::ranges::find_if(
      groups_, [&](const RankGroup& group) { return group.ranks.contains(culprits.ranks.front()); });
  const RankGroup group{culprits.ranks & lowest->ranks, lowest->finding};
  std::string reason = describe_group(group) + describe_other_ranks(group) + ".";
  const auto prepend_clause = [&](const std::string& clause) { reason = clause + ". " + reason; };
  if (culprits.mismatch) prepend_clause(describe_mismatch(*culprits.mismatch));
  if (const std::string& text = culprits.observation; !text.empty())
    prepend_clause(format_subject(RangeSet::from_value(culprits.ranks.front()), text, text));
  if (culprits.role == Role::kLockOwner)
    prepend_clause(format_subject(culprits.ranks, "holds", "hold") + " a lock");
  if (culprits.role == Role::kCycle)
    prepend_clause(format_subject(culprits.ranks, "waits for itself", "wait for each other in a cycle"));
  if (culprits.role == Role::kAwaitedPeer)
    prepend_clause(format_subject(culprits.ranks, "has", "have") +
                   " omitted a message for which other ranks wait");
  Suspect suspect{culprits.ranks, reason, list_frames(group.finding)};
  if (group.ranks == culprits.ranks) return suspect;
  size_t stack_count = 1;
  for (auto other = groups_.begin(); other != groups_.end() && stack_count < kMaxStackCount; ++other) {
    const RangeSet ranks = other->ranks & culprits.ranks;
    if (ranks.empty() || other == lowest) continue;
    ++stack_count;
    suspect.frames.push_back(fmt::format("[also rank {}]", format_set_(ranks)));
    std::ranges::move(list_frames(other->finding), std::back_inserter(suspect.frames));
  }
  return suspect;
}

}  // namespace tgfs::diagnosis
