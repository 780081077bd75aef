#include "provider/simulated/process.h"

#include <fmt/compile.h>

#include <csignal>
#include <iterator>

#include "base/common/communication_frames.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/evidence/calls.h"
#include "base/evidence/time_shares.h"

namespace tgfs {
namespace {

void append_steps(std::string& history, uint64_t step_count) {
  for (uint64_t index = 0; index < step_count; ++index) history += "step\n";
}

}  // namespace

SimulatedProcess::SimulatedProcess(const ProcessIdentity& identity)
    : context_(identity.job),
      parent_(identity.parent),
      rank_(identity.rank),
      pid_(identity.pid),
      process_index_(identity.process_index),
      delay_ms_(is_rank() ? context_->table->get_delay_ms(*context_->job, rank_) : 0) {}

Status SimulatedProcess::apply_command(const ControlCommand& command, LeaseOwner owner,
                                       std::span<const LeaseOwner> open_owners) {
  StopHolder holder{.owner = get_lease_owner(command.lease_name, owner)};
  if (command.kind != ControlCommand::Kind::kStep) holder.expiry = Clock::now() + command.lease_duration;
  publish_state();
  switch (command.kind) {
    case ControlCommand::Kind::kBreak:
    case ControlCommand::Kind::kClear:
      return make_error(EINVAL, "only real processes take the command '{}'", command.line);
    case ControlCommand::Kind::kStep:
      ++step_count_;
      if (has_new_step_) has_new_step_ = true;
      return {};
    case ControlCommand::Kind::kStopFor:
      get_holders().push_back(holder);
      break;
    case ControlCommand::Kind::kRenew:
    case ControlCommand::Kind::kRelease: {
      const auto lease = find_lease(get_holders(), holder, open_owners);
      if (!lease) return forward_error(lease);
      (*lease)->expiry = std::max((*lease)->expiry, holder.expiry);
      if (command.kind == ControlCommand::Kind::kRelease) history_->holders.erase(*lease);
      break;
    }
    case ControlCommand::Kind::kStop:
      apply_signal(SIGSTOP);
      break;
    case ControlCommand::Kind::kResume:
      apply_signal(SIGCONT);
      break;
    case ControlCommand::Kind::kKill:
      apply_signal(SIGKILL);
      break;
    case ControlCommand::Kind::kSignal:
      apply_signal(command.signal_number);
      break;
    case ControlCommand::Kind::kMark:
      break;
  }
  record_command(command.line);
  publish_state();
  return {};
}

std::shared_ptr<EventQueue> SimulatedProcess::create_event_queue() {
  publish_state();
  return get_history().events.create_queue();
}

void SimulatedProcess::publish_state() {
  if (!history_ || history_->events.is_stopped() == is_stopped()) return;
  is_stopped() ? history_->events.publish_stop() : history_->events.publish_continuation();
}

SimulatedProcess::History& SimulatedProcess::get_history() {
  if (!history_) history_ = std::make_unique<History>();
  return *history_;
}

bool SimulatedProcess::is_stopped() const {
  return history_ && std::ranges::any_of(history_->holders, [](const StopHolder& holder) {
           return Clock::now() < holder.expiry;
         });
}

std::vector<StopHolder>& SimulatedProcess::get_holders() {
  std::erase_if(get_history().holders,
                [](const StopHolder& holder) { return holder.expiry <= Clock::now(); });
  if (history_->holders.empty()) history_->stop_time = Clock::now();
  return history_->holders;
}

void SimulatedProcess::apply_signal(int signal_number) {
  switch (signal_number) {
    case SIGSTOP:
    case SIGTSTP:
      if (std::ranges::all_of(get_holders(), &StopHolder::is_lease)) history_->holders.emplace_back();
      break;
    case SIGCONT:
      get_holders().clear();
      break;
    case SIGKILL:
    case SIGTERM:
    case SIGINT:
    case SIGHUP:
    case SIGQUIT:
    case SIGABRT:
      state_ = State::kExited;
      ++context_->exited_process_count;
      get_history().events.publish_exit(signal_number);
      break;
    default:
      break;  // The process handles every other signal.
  }
}

void SimulatedProcess::record_command(std::string_view line) {
  if (step_count_ > get_history().step_count)
    history_->lines += fmt::format("{}\n", step_count_ - history_->step_count);
  history_->step_count = step_count_;
  history_->lines.append(line).push_back('\n');
}

Bytes SimulatedProcess::read_history() const {
  std::string text;
  for (std::string_view lines = history_ ? history_->lines : std::string_view(); !lines.empty();) {
    const std::string_view line = take_line(lines);
    const uint64_t step_count = parse_leading_number(line);
    append_steps(text, step_count);
    if (step_count == 0) text.append(line).push_back('\n');
  }
  append_steps(text, step_count_ - (history_ ? history_->step_count : 0));
  return make_bytes(std::move(text));
}

const ProcessRow& SimulatedProcess::get_threads() const {
  return is_rank() ? context_->job->threads : context_->job->children[process_index_ - 1];
}

uint32_t SimulatedProcess::get_stack_rank() const {
  const uint64_t rank = rank_ + get_step_count() + (is_rank() ? 0 : parent_->get_step_count());
  return rank < context_->rank_count ? rank : rank % context_->rank_count;
}

uint64_t SimulatedProcess::get_stack_time_ms() const {
  const TimePoint time = is_stopped() ? history_->stop_time : Clock::now();
  return std::chrono::duration_cast<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

Bytes SimulatedProcess::read_main_stack(StackForm form) const {
  const uint32_t rank = get_stack_rank();
  const StackRow& row = context_->stacks.get_row(get_main_thread(), rank);
  return context_->stacks.get_stack(row, form, *context_,
                                    {rank, process_index_, 0, row.period_ms == 0 ? 0 : get_stack_time_ms()});
}

Bytes SimulatedProcess::read_all_stacks(StackForm form) const {
  if (get_threads().size() == 1) return read_main_stack(form);
  constexpr size_t kMaxIndexDigitCount = 4;
  constexpr size_t kCacheLineBytes = 64;
  struct Part {
    Bytes text;
    uint32_t first_index = 0;
    uint32_t thread_count = 0;  // That have `text` as their stack, or 0 if it is a ThreadRow::constant_text.
  };
  const StackTable& stacks = context_->stacks;
  ThreadState thread{get_stack_rank(), process_index_, 0, get_stack_time_ms()};
  absl::InlinedVector<Part, 16> parts;
  size_t max_size = 0;
  for (const ThreadRow& threads : get_threads()) {
    if (form == StackForm::kWithHeader && threads.constant_text.size != 0) {
      parts.push_back({{stacks.get_text(form, threads.constant_text)}});
      max_size += threads.constant_text.size;
      thread.thread_index += threads.count;
      continue;
    }
    const StackRow& row = stacks.get_row(threads, thread.rank);
    const uint32_t step = row.ending_count == 1 ? threads.count : 1;
    for (uint32_t index = 0; index < threads.count; index += step, thread.thread_index += step) {
      parts.push_back({stacks.get_stack(row, form, *context_, thread), thread.thread_index, step});
      max_size += step * (parts.back().text.view.size() + kMaxIndexDigitCount);
    }
  }
  std::string text;
  text.reserve(max_size);
  // A node server wakes with cold caches, and the misses of prefetches overlap.
  for (size_t offset = 0; offset < max_size; offset += kCacheLineBytes)
    __builtin_prefetch(text.data() + offset, 1);
  for (const Part& part : parts) {
    if (part.thread_count == 0) text += part.text.view;
    for (uint32_t index = 0; index < part.thread_count; ++index)
      append_thread(text, part.text.view, part.first_index + index);
  }
  return make_bytes(std::move(text));
}

Bytes SimulatedProcess::read_communication() const {
  return context_->stacks.get_communication(context_->stacks.get_row(get_main_thread(), get_stack_rank()));
}

Bytes SimulatedProcess::read_status() const {
  const JobRow& job = *context_->job;
  fmt::memory_buffer text;
  if (is_rank())
    fmt::format_to(fmt::appender(text), FMT_COMPILE("job: {}\nrank: {}\n"), context_->name, rank_);
  fmt::format_to(fmt::appender(text), FMT_COMPILE("node: sim{}\npid: {}\nstate: {}\nstep_count: {}\n"),
                 context_->node_index, pid_, is_stopped() ? "stopped" : "running", get_step_count());
  if (const uint32_t rack_size = context_->table->rack_size; rack_size != 0)
    fmt::format_to(fmt::appender(text), "{}: {}\n", kRackFieldName, context_->node_index / rack_size);
  if (!is_rank()) return make_bytes(fmt::format("{}parent_pid: {}\n", fmt::to_string(text), parent_->pid_));
  for (const FieldRule& field : job.fields) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{}: {}\n"), field.name,
                   field.base + field.compute_remainder(rank_));
  }
  return make_bytes(fmt::to_string(text));
}

evidence::Wait SimulatedProcess::get_wait() const {
  return {.kind = is_stopped() ? evidence::WaitKind::kStopped : evidence::WaitKind::kNone};
}

Bytes SimulatedProcess::read_wait() const {
  std::string text = "thread 0\n";
  evidence::append_wait(text, get_wait());
  return make_bytes(std::move(text));
}

Bytes SimulatedProcess::read_profile() const {
  const Bytes stack = read_stack();
  std::string frames(trim_text(stack.view));
  bool is_waiting = false;
  for (std::string_view rest = frames; !rest.empty();) {
    const std::string_view frame = take_field(rest, '\n');
    is_waiting |= is_communication_frame(frame);
    if (!rest.empty()) frames[rest.data() - frames.data() - 1] = ';';
  }
  evidence::TimeShares shares{};
  for (auto& period : shares) {
    period[static_cast<size_t>(is_waiting ? evidence::TimeUse::kCommunication : evidence::TimeUse::kWork)] =
        evidence::kWholePermille;
  }
  return make_bytes(
      fmt::format("# 99 samples.\n{}{} 1000000\n", evidence::format_time_shares(shares), frames));
}

Bytes SimulatedProcess::read_progress() const {
  const auto has_changed = std::exchange(has_new_step_, false);
  return make_bytes(fmt::format("step_count: {}\nstate_changed: {}\n", get_step_count(),
                                has_changed ? fmt::to_string(*has_changed) : "unknown"));
}

Bytes SimulatedProcess::read_evidence(std::optional<uint64_t> first_step_count) const {
  const Bytes stack = read_stack_source();
  const std::optional<bool> has_stepped =
      first_step_count ? std::optional(*first_step_count != step_count_) : std::nullopt;
  if (stack.owner) return make_bytes(format_evidence(stack.view, has_stepped));
  const std::lock_guard lock(context_->mutex);
  auto& shared_text = context_->evidence_texts[{stack.view.data(), is_stopped(), has_stepped}];
  auto text = shared_text.lock();
  if (!text)
    shared_text = text = std::make_shared<const std::string>(format_evidence(stack.view, has_stepped));
  return {*text, text};
}

std::string SimulatedProcess::format_evidence(std::string_view stack, std::optional<bool> has_stepped) const {
  evidence::Evidence evidence;
  evidence::Thread& thread = evidence.threads.emplace_back(evidence::Thread{.wait = get_wait()});
  std::string_view program_frames = stack;
  std::string_view location;
  std::string_view call;
  for (std::string_view rest = stack; !rest.empty() && call.empty();) {
    const std::string_view frame = take_line(rest);
    (is_communication_frame(frame) ? call : location) = frame;
  }
  const bool is_in_call = !call.empty();
  if (is_in_call) program_frames = program_frames.substr(0, call.data() - program_frames.data());
  thread.location = location;
  thread.is_busy = !is_in_call && !is_stopped();
  if (has_stepped == false) {
    thread.activity = thread.is_busy ? evidence::Activity::kRepeats : evidence::Activity::kIdle;
  } else if (has_stepped) {
    thread.activity = evidence::Activity::kAdvances;
  }
  std::string text = evidence::format_evidence(evidence);
  text.reserve(text.size() + stack.size() + stack.size() / 4);
  while (!program_frames.empty()) evidence::append_frame(text, take_line(program_frames));
  if (is_in_call) evidence::append_frame(text, evidence::get_function_name(call));
  return text;
}

Bytes SimulatedProcess::read_registers() const {
  constexpr uint64_t kTextAddress = 0x401000;
  constexpr uint64_t kStackAddress = 0x7ffc00000000;
  constexpr uint64_t kFrameBytes = 0x60;
  const uint64_t stack_pointer = kStackAddress + rank_ * kFrameBytes;
  return make_bytes(fmt::format("rip: {:#018x}\nrsp: {:#018x}\nrbp: {:#018x}\nrax: {:#018x}\nrdi: {:#018x}\n",
                                kTextAddress + 4 * step_count_, stack_pointer, stack_pointer + kFrameBytes,
                                get_step_count(), rank_));
}

Bytes SimulatedProcess::read_command_line() const {
  return make_bytes(fmt::format("./{} --ranks {}\n", context_->name, context_->job->rank_count));
}

}  // namespace tgfs
