#include "provider/process/capture/stack_read.h"

#include "provider/process/capture/python_capture.h"
#include "provider/process/capture/stack_set.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using StackSetPointer = std::shared_ptr<const StackSet>;

constexpr Duration kMinReadTimeGrowth = std::chrono::microseconds(20);

// Returns the main thread's present counters, and its stack if it has not run since that was captured.
SleepingStack find_sleeping_stack(const StackRead& read) {
  CaptureTarget& target = *read.target;
  if (read.selection != ThreadSelection::kMain || target.was_main_thread_running) return {};
  const SchedulerCounters counters = read_scheduler_counters(*target.process, target.process->get_pid());
  const std::lock_guard lock(target.mutex);
  const SleepingStack& previous = target.sleeping_stacks[static_cast<size_t>(read.view)];
  return previous.counters == counters ? previous : SleepingStack{counters};
}

// `missing_rules` lacked call frame information during the capture.
Result<Bytes> format_stacks(const StackRead& read, const StackSetPointer& stacks,
                            symbols::CodeAddresses missing_rules, QueryContext& queries) {
  const auto format_range = [](const StackRead& request, const StackSet& set, QueryContext& context) {
    return set.format_text(request.style, request.selection == ThreadSelection::kAll, context)
        .map([&](Bytes&& text) { return select_range(std::move(text), request.range); });
  };
  Result<Bytes> content = format_range(read, *stacks, queries);
  if (!queries.has_missing_answers()) return content;
  queries.set_continuation([=, missing_rules = std::move(missing_rules)](QueryContext& later_queries,
                                                                         Blocking blocking) -> Result<Bytes> {
    const bool needs_capture =
        !later_queries.has_expired() && symbols::have_rules_arrived(later_queries, missing_rules);
    if (blocking == Blocking::kForbidden && (needs_capture || !stacks->is_small()))
      return make_would_block_error();
    return needs_capture ? read_stacks(read, later_queries) : format_range(read, *stacks, later_queries);
  });
  return content;
}

class StackReader {
 public:
  StackReader(StackRead read, bool is_in_pass) : read_(std::move(read)), is_in_pass_(is_in_pass) {}
  StackReader(const StackReader&) = delete;

  const StackRead& get_read() const { return read_; }

  // All calls have the same `queries`.
  StepResult advance(QueryContext& queries) {
    if (!capture_) {
      sleeping_stack_ = find_sleeping_stack(read_);
      if (sleeping_stack_.stacks) return format_stacks(read_, sleeping_stack_.stacks, {}, queries);
      if (const Status status = start_capture(queries); !status) return forward_error(status);
    }
    if (const NextStep next_step = capture_->advance()) return *next_step;
    if (const Status status = capture_->get_status(); !status) return forward_error(status);
    stacks_->finish();
    if (address_space_->get_code_memory().get_failed_read_count() > 0 &&
        address_space_->get_memory().has_timed_out())
      queries.add_failure(
          {ETIMEDOUT, "a page of code has not arrived from its file system, so frames may be missing"});
    CaptureTarget& target = *read_.target;
    target.is_prepared = true;
    // Otherwise a later read could unwind the stack better.
    if (sleeping_stack_.counters.run_count != 0 && stacks_->is_small() && queries.is_decided() &&
        address_space_->get_code_memory().get_failed_read_count() == 0) {
      sleeping_stack_.stacks = stacks_;
      const std::lock_guard lock(target.mutex);
      std::swap(target.sleeping_stacks[static_cast<size_t>(read_.view)], sleeping_stack_);
    }
    return format_stacks(read_, stacks_, rules_->take_missing_addresses(), queries);
  }

 private:
  Status start_capture(QueryContext& queries) {
    auto address_space = open_address_space(*read_.target->process, *read_.modules);
    if (!address_space) return forward_error(address_space);
    address_space_.emplace(std::move(*address_space));
    address_space_->set_file_rule_source(&rules_.emplace(queries));
    discover_interpreter();
    stacks_ = std::make_shared<StackSet>();
    capture_.emplace(*address_space_, read_.selection, hook_,
                     CaptureOptions{.defers_release = is_in_pass_, .deadline = queries.get_times().deadline},
                     [this](CapturedThread& thread) { return add_thread(thread); });
    return {};
  }

  // Returns whether it has found an interpreter only now. One that is on a stack but not in the layout makes
  // the unwinder replace the layout.
  bool discover_interpreter() {
    if (read_.view != InterpreterView::kPythonFrames) return false;
    const bool is_new = python_ ? python_->discover_installation()
                                : python_.emplace(*address_space_).get_installation() != nullptr;
    if (is_new)
      hook_ = [this](const ThreadSnapshot& snapshot) { python_->record_frames(snapshot.thread_id); };
    return is_new;
  }

  Result<bool> add_thread(CapturedThread& thread) {
    if (discover_interpreter() || (python_ && !python_->accept_thread(thread))) return false;
    if (thread.index == 0) read_.target->was_main_thread_running = !thread.snapshot.blocked_context;
    if (!thread.snapshot.blocked_context || !thread.stack.is_complete ||
        (python_ && python_->is_inconsistent(thread)))
      sleeping_stack_ = {};
    if (python_) {
      python_->insert_frames(thread);
      python_->erase_frames(thread.snapshot.thread_id);
    }
    return stacks_->add_stack(thread.index, std::move(thread.stack)).map([] { return true; });
  }

  const StackRead read_;
  const bool is_in_pass_;
  SleepingStack sleeping_stack_;
  std::optional<AddressSpace> address_space_;
  std::optional<symbols::QueriedRules> rules_;
  std::optional<PythonCapture> python_;
  SnapshotHook hook_;
  std::shared_ptr<StackSet> stacks_;
  std::optional<ProcessCapture> capture_;
};

}  // namespace

Result<Bytes> read_stacks_without_blocking(StackRead read, QueryContext& queries) {
  if (const StackSetPointer stacks = find_sleeping_stack(read).stacks)
    return format_stacks(read, stacks, {}, queries);
  // A first read takes milliseconds to load the mappings, and so gets a worker thread of its own.
  if (!read.target->is_prepared) return make_would_block_error();
  std::atomic<Duration>& expected_time = read.target->read_times[static_cast<size_t>(read.selection)];
  const StepHints hints{expected_time, read.target->sampled_cpu};
  const auto reader = std::make_shared<StackReader>(std::move(read), /*is_in_pass=*/true);
  auto run_step = [reader, &expected_time, total_time = Duration()](QueryContext& context) mutable {
    const TimePoint start_time = Clock::now();
    StepResult step = reader->advance(context);
    total_time += Clock::now() - start_time;
    if (const auto* content = std::get_if<Result<Bytes>>(&step)) {
      // A step that was preempted has little effect on the estimate.
      expected_time = std::min(total_time, expected_time.load() * 5 / 4 + kMinReadTimeGrowth);
      if (!*content && content->error().code == ESRCH) step = read_stacks(reader->get_read(), context);
    }
    return step;
  };
  queries.offer_steps(std::move(run_step), hints);
  return make_would_block_error();
}

Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries) {
  return retry_after_exec(*read.target->process, [&] {
    StackReader reader(read, /*is_in_pass=*/false);
    StepResult step;
    run_steps([&] {
      step = reader.advance(queries);
      return std::holds_alternative<TimePoint>(step) ? std::get<TimePoint>(step) : NextStep();
    });
    return std::get<Result<Bytes>>(std::move(step));
  });
}

void prepare_target(const Process& process, ModuleCache& modules) {
  auto address_space = open_address_space(process, modules);
  if (!address_space) return;
  const PythonCapture python(*address_space);
  if (capture_threads(*address_space, ThreadSelection::kMain, {},
                      {.forbids_stop = true, .deadline = Clock::now() + std::chrono::milliseconds(100)})) {
    address_space->get_target().is_prepared = true;
  }
}

Result<std::string> read_registers(CaptureTarget& target, TimePoint deadline) {
  return capture_registers(target, deadline).map([](const std::vector<arch::NamedRegister>& registers) {
    std::string text;
    for (const auto& [name, value] : registers) text += fmt::format("{}: {:#018x}\n", name, value);
    return text;
  });
}

}  // namespace tgfs::process
