#include "provider/process/capture/inspection.h"

#include <deque>

#include "provider/process/capture/python_capture.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

std::string format_registers(const std::vector<arch::NamedRegister>& registers) {
  std::string text;
  for (const auto& [name, value] : registers) text += fmt::format("{}: {:#018x}\n", name, value);
  return text;
}

SleepingStacks::Lookup find_sleeping_stack(const StackRead& read) {
  if (read.selection != ThreadSelection::kMain) return {};
  return read.modules->sleeping_stacks.find_stack(*read.process, read.view);
}

// The state of one read while its threads are captured.
class StackCapture {
 public:
  StackCapture(const StackRead& read, SleepingStacks::Lookup lookup, AddressSpace&& address_space,
               QueryContext& queries)
      : read_(read),
        lookup_(std::move(lookup)),
        queries_(queries),
        address_space_(std::move(address_space)),
        rules_(queries) {
    address_space_.set_file_rule_source(&rules_);
    if (read.view == InterpreterView::kPythonFrames)
      python_.emplace(*read.process, address_space_, read.modules->python_installations);
  }
  StackCapture(const StackCapture&) = delete;

  CaptureResult capture_alone() {
    if (!python_) return capture_threads(*read_.process, address_space_, read_.selection);
    CaptureResult threads = python_->capture_threads(read_.selection);
    if (threads) insert_python_frames(*threads);
    return threads;
  }

  CaptureRequest make_request() {
    return {read_.process.get(), &address_space_, read_.selection, [this](const ThreadSnapshot& snapshot) {
              if (python_) python_->record_frames(snapshot.thread_id);
            }};
  }

  ThreadsPointer finish_request(CaptureResult threads) {
    const auto is_inconsistent = [this](const CapturedThread& thread) {
      return python_ && python_->is_inconsistent(thread);
    };
    if (!threads || queries_.has_missing_answers() || std::ranges::any_of(*threads, is_inconsistent))
      return nullptr;
    insert_python_frames(*threads);
    return share_threads(std::move(*threads));
  }

  // Also keeps the stack for later reads, unless they could unwind it better.
  ThreadsPointer share_threads(std::vector<CapturedThread> threads) {
    auto shared = std::make_shared<const std::vector<CapturedThread>>(std::move(threads));
    if (read_.selection == ThreadSelection::kMain && queries_.is_decided() &&
        address_space_.get_code_memory().get_failed_read_count() == 0 &&
        !(python_ && python_->is_inconsistent(shared->front()))) {
      read_.modules->sleeping_stacks.store_stack(std::move(lookup_), shared);
    }
    return shared;
  }

  symbols::CodeAddresses take_missing_addresses() { return rules_.take_missing_addresses(); }

 private:
  void insert_python_frames(std::vector<CapturedThread>& threads) const {
    if (!python_) return;
    for (CapturedThread& thread : threads) python_->insert_frames(thread);
  }

  const StackRead& read_;
  SleepingStacks::Lookup lookup_;
  QueryContext& queries_;
  AddressSpace address_space_;
  symbols::QueriedRules rules_;
  std::optional<PythonCapture> python_;
};

Bytes format_threads(const StackRead& read, const std::vector<CapturedThread>& threads,
                     QueryContext& queries) {
  const bool has_all_threads = read.selection == ThreadSelection::kAll;
  std::string text;
  for (const CapturedThread& thread : threads) {
    // An index instead of the thread's ID lets equal processes merge.
    if (has_all_threads) text += fmt::format("thread {}\n", thread.index);
    symbols::append_stack(text, thread.stack, read.style, has_all_threads ? "  " : "", queries);
  }
  return select_range(make_bytes(std::move(text)), read.range);
}

Bytes format_with_continuation(const StackRead& read, const ThreadsPointer& threads,
                               symbols::CodeAddresses addresses, QueryContext& queries) {
  Bytes content = format_threads(read, *threads, queries);
  if (!queries.has_missing_answers()) return content;
  queries.set_continuation([read, addresses = std::move(addresses), threads](
                               QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (later_queries.has_expired() || !symbols::have_rules_arrived(later_queries, addresses)) {
      return format_threads(read, *threads, later_queries);
    }
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return read_stacks(read, later_queries);
  });
  return content;
}

}  // namespace

Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries) {
  const SleepingStacks::Lookup lookup = find_sleeping_stack(read);
  if (lookup.threads) return format_captured_stacks(read, lookup.threads, queries);
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  StackCapture capture(read, lookup, std::move(*address_space), queries);
  CaptureResult threads = capture.capture_alone();
  if (!threads) return forward_error(threads);
  return format_with_continuation(read, capture.share_threads(std::move(*threads)),
                                  capture.take_missing_addresses(), queries);
}

Result<Bytes> read_unchanged_stack(const StackRead& read, QueryContext& queries) {
  const SleepingStacks::Lookup lookup = find_sleeping_stack(read);
  if (!lookup.threads) return make_would_block_error();
  // The counters identify the sleep, and so the frames.
  const Digest key =
      compute_digest(fmt::format("stack {} {} {} {}{}", lookup.key.first, static_cast<int>(read.view),
                                 static_cast<int>(read.style), lookup.counters, encode_value(read.range)));
  if (auto content = queries.find_derived_content(key)) return *content;
  Bytes content = format_captured_stacks(read, lookup.threads, queries);
  queries.store_derived_content(key, content);
  return content;
}

std::vector<ThreadsPointer> capture_stacks_together(std::span<const StackRead> reads, AnswerCache& answers,
                                                    const std::atomic<bool>& is_canceled) {
  std::vector<ThreadsPointer> results(reads.size());
  std::deque<QueryContext> queries;
  std::deque<StackCapture> captures;
  std::vector<CaptureRequest> requests;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < reads.size(); ++index) {
    SleepingStacks::Lookup lookup = find_sleeping_stack(reads[index]);
    if (lookup.threads) {
      results[index] = std::move(lookup.threads);
    } else if (auto address_space = open_address_space(*reads[index].process, *reads[index].modules)) {
      requests.push_back(captures
                             .emplace_back(reads[index], std::move(lookup), std::move(*address_space),
                                           queries.emplace_back(answers))
                             .make_request());
      indexes.push_back(index);
    }
    if (is_canceled) return results;
  }
  std::vector<CaptureResult> captured = capture_processes(requests);
  for (size_t position = 0; position < indexes.size(); ++position)
    results[indexes[position]] = captures[position].finish_request(std::move(captured[position]));
  return results;
}

Bytes format_captured_stacks(const StackRead& read, const ThreadsPointer& threads, QueryContext& queries) {
  return format_with_continuation(read, threads, {}, queries);
}

Result<std::string> read_registers(const Process& process) {
  return capture_registers(process, process.get_pid()).map(format_registers);
}

}  // namespace tgfs::process
