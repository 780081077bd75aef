#include "provider/process/capture/stack_read.h"

#include "provider/process/capture/python_capture.h"
#include "provider/process/capture/sleeping_threads.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

using StackSetPointer = std::shared_ptr<const StackSet>;

constexpr Duration kFirstReadTime = std::chrono::milliseconds(1);
constexpr Duration kMinReadTimeGrowth = std::chrono::microseconds(20);

// Returns null unless the read is of one thread, which has not run since its last capture.
StackSetPointer find_sleeping_stack(const StackRead& read) {
  if (read.selection != ThreadSelection::kMain) return nullptr;
  const auto stacks = std::make_shared<StackSet>();
  const auto threads = select_threads(*read.target, read.selection, read.thread_id);
  return SleepingThreads(*read.target, read.view).add_cached_stacks(*threads, *stacks).empty() ? stacks
                                                                                               : nullptr;
}

// `missing_rules` lacked call frame information during the capture.
Result<Bytes> format_stacks(const StackRead& read, const StackSetPointer& stacks,
                            symbols::CodeAddresses missing_rules, QueryContext& queries) {
  const auto format_range = [](const StackRead& request, const StackSet& set, QueryContext& context) {
    const bool has_function_ids = context.needs_function_ids() && request.range == ByteRange();
    return set
        .format_text(request.style, request.selection == ThreadSelection::kAll, has_function_ids, context)
        .map([&](Bytes&& text) { return select_range(std::move(text), request.range); });
  };
  if (const Status status = read.check_thread ? read.check_thread() : Status(); !status)
    return forward_error(status);
  Result<Bytes> content = format_range(read, *stacks, queries);
  if (!queries.has_missing_answers()) return content;
  queries.set_continuation([=, missing_rules = std::move(missing_rules)](QueryContext& later_queries,
                                                                         Blocking blocking) -> Result<Bytes> {
    const bool needs_capture =
        !later_queries.has_expired() && symbols::have_rules_arrived(later_queries, missing_rules);
    if (blocking == Blocking::kForbidden && (needs_capture || !stacks->is_small()))
      return make_would_block_error();
    return needs_capture ? read_stacks(read, blocking, later_queries)
                         : format_range(read, *stacks, later_queries);
  });
  return content;
}

StepTask<Result<Bytes>> capture_stacks(StackRead read, QueryContext& queries, bool defers_release) {
  CaptureTarget& target = *read.target;
  const auto selected_threads = select_threads(target, read.selection, read.thread_id);
  if (!selected_threads) co_return forward_error(selected_threads);
  const auto stacks = std::make_shared<StackSet>();
  SleepingThreads sleeping_threads(target, read.view);
  std::vector<IndexedThread> threads = sleeping_threads.add_cached_stacks(*selected_threads, *stacks);
  if (threads.empty() && !stacks->empty()) co_return format_stacks(read, stacks, {}, queries);
  auto address_space = open_address_space(*target.process, *read.modules);
  if (!address_space) co_return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  std::optional<PythonCapture> python;
  const auto record_frames = [&](const ThreadSnapshot& snapshot) {
    python->record_frames(snapshot.thread_id);
  };
  SnapshotHook hook;
  if (read.view == InterpreterView::kPythonFrames && python.emplace(*address_space).get_installation())
    hook = record_frames;
  const auto add_thread = [&](CapturedThread& thread) -> Result<bool> {
    // An interpreter that is on a stack but not in the layout makes the unwinder replace the layout.
    const bool is_new_interpreter = python && python->discover_installation();
    if (is_new_interpreter) hook = record_frames;
    if (is_new_interpreter || (python && !python->accept_thread(thread))) return false;
    const bool is_final = !(python && python->is_inconsistent(thread));
    if (python) {
      python->insert_frames(thread);
      python->erase_frames(thread.snapshot.thread_id);
    }
    return sleeping_threads.add_captured_stack(thread, is_final, *stacks).map([] { return true; });
  };
  const CaptureOptions options{.defers_release = defers_release, .deadline = queries.get_times().deadline};
  auto task = visit_threads(*address_space, std::move(threads), hook, options, std::ref(add_thread));
  while (const NextStep time = task.advance()) co_yield *time;
  // All threads without a cached stack may have exited.
  if (const Status status = task.take_result(); !status && (status.error().code != ESRCH || stacks->empty() ||
                                                            address_space->get_memory().is_released()))
    co_return forward_error(status);
  const bool has_all_code = address_space->get_code_memory().get_failed_read_count() == 0;
  if (!has_all_code && address_space->get_memory().has_timed_out())
    queries.add_failure(
        {ETIMEDOUT, "a page of code has not arrived from its file system, so frames may be missing"});
  // Otherwise a later read could unwind the stack better.
  if (queries.is_decided() && has_all_code) sleeping_threads.store_stacks();
  co_return format_stacks(read, stacks, rules.take_missing_addresses(), queries);
}

}  // namespace

Result<Bytes> read_stacks(const StackRead& read, Blocking blocking, QueryContext& queries) {
  CaptureTarget& target = *read.target;
  if (blocking == Blocking::kAllowed) {
    return retry_after_exec(*target.process, [&] {
      return capture_stacks(read, queries, /*defers_release=*/false).take_result();
    });
  }
  if (const StackSetPointer stacks = find_sleeping_stack(read))
    return format_stacks(read, stacks, {}, queries);
  std::atomic<Duration>& read_time = target.read_times[static_cast<size_t>(read.selection)];
  if (read_time.load() == Duration()) read_time = kFirstReadTime;
  const auto record = target.get_thread_record(read.thread_id.value_or(target.process->get_pid()));
  const StepHints hints{read_time, record->sampled_cpu, record->timer.is_refused()};
  auto run_step =
      [read, hints, &read_time, total_time = Duration(),
       task = std::shared_ptr<StepTask<Result<Bytes>>>()](QueryContext& context) mutable -> StepResult {
    const TimePoint start_time = Clock::now();
    if (!task)
      task =
          std::make_shared<StepTask<Result<Bytes>>>(capture_stacks(read, context, /*defers_release=*/true));
    const NextStep next_step = task->advance();
    total_time += Clock::now() - start_time;
    if (next_step) return *next_step;
    // A step that was preempted has little effect on the estimate.
    read_time = std::min(total_time, hints.total_time * 5 / 4 + kMinReadTimeGrowth);
    const Result<Bytes> content = task->take_result();
    return content || content.error().code != ESRCH ? content
                                                    : read_stacks(read, Blocking::kAllowed, context);
  };
  queries.offer_steps(std::move(run_step), hints);
  return make_would_block_error();
}

void prepare_target(const Process& process, ModuleCache& modules) {
  if (modules.get_target(process)->read_times[0].load() != Duration()) return;  // A read has come first.
  auto address_space = open_address_space(process, modules);
  if (!address_space) return;
  const PythonCapture python(*address_space);
  std::ignore =
      capture_threads(*address_space, ThreadSelection::kMain, {},
                      {.forbids_stop = true, .deadline = Clock::now() + std::chrono::milliseconds(100)});
}

}  // namespace tgfs::process
