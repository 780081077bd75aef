#include "provider/process/expression_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "base/common/text.h"
#include "provider/process/thread_variables.h"
#include "provider/python/variables.h"

namespace tgfs::process {
namespace {

using values::Evaluation;
using values::Form;

constexpr int kMaxSummaryCount = 3;

// Serves one read of at most a word, which needs no pause.
class SingleWordMemory final : public unwind::Memory {
 public:
  explicit SingleWordMemory(unwind::Memory& memory) : memory_(memory) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    is_exceeded |= std::exchange(has_read_, true) || buffer.size() > sizeof(uint64_t);
    return is_exceeded ? 0 : memory_.read_bytes(address, buffer);
  }

  bool is_exceeded = false;

 private:
  unwind::Memory& memory_;
  bool has_read_ = false;
};

// A value that takes several reads could combine a pointer with what was later stored at its address.
Result<Evaluation> evaluate_global(const symbols::Variable& variable, const symbols::ValueRequest& request,
                                   AddressSpace& address_space, const ReadTimes& times) {
  const unwind::Registers no_registers;
  SingleWordMemory word(address_space.get_memory());
  Result<Evaluation> value = evaluate_variable(variable, request, {{no_registers, word}});
  CaptureTarget& target = address_space.get_target();
  const auto list_threads = [&] { return target.process->list_threads().value_or(std::vector<pid_t>()); };
  const auto read_value = [&] {
    PageCache pages(address_space.get_memory());
    value = evaluate_variable(variable, request, {{no_registers, pages}});
    return true;
  };
  const Status status =
      word.is_exceeded ? run_while_paused(target, list_threads, read_value, times) : Status();
  if (address_space.get_memory().is_released()) return make_exited_error();
  return status ? value : forward_error(status);
}

// Each method returns any text if an answer is missing.
class ExpressionRead {
 public:
  ExpressionRead(VariableRead read, values::Expression expression, Form form)
      : read_(std::move(read)), expression_(std::move(expression)), form_(form) {}

  // The process runs during the summary of a large array, and could free it. So it must be the value of the
  // expression afterwards too.
  Result<std::string> read_text(QueryContext& queries) {
    while (true) {
      Result<Evaluation> value = evaluate(queries);
      if (const Status status = check_thread(*read_.process, read_.thread); !status)
        return forward_error(status);
      if (!value) return forward_error(value);
      if (queries.has_missing_answers()) return "";
      auto* array = std::get_if<values::Array>(&*value);
      if (array == nullptr) return std::move(std::get<std::string>(*value));
      if (*array == summarized_array_) return summary_;
      if (summary_count_++ == kMaxSummaryCount)
        return make_error(EAGAIN, "the process has replaced the array during each summary; `stop` it first");
      summary_ = summarize(*array, queries.get_times().deadline);
      if (!summary_ && summary_.error().code != EFAULT) return forward_error(summary_);
      summarized_array_ = std::move(*array);
      if (thread_) thread_->discard_capture();
    }
  }

 private:
  Result<Evaluation> evaluate(QueryContext& queries) {
    if (!python_process_ || python_value_) {
      if (const Status status = evaluate_python(queries); !status) return forward_error(status);
    }
    // A module such as `time` or `site` does not hide a variable of the program that embeds the interpreter.
    if (python_value_ && !(python_process_ && python_process_->is_embedded && python_value_->is_in_module))
      return python_value_->value;
    Result<Evaluation> value = evaluate_native(queries);
    return python_value_ && !value && value.error().code == ENOENT ? python_value_->value : value;
  }

  Status evaluate_python(const QueryContext& queries) {
    const auto hook = [&](python::ObjectReader& reader, const python::Stack& stack,
                          uint64_t interpreter_state) {
      python_value_ = python::evaluate_expression(reader, stack, interpreter_state, expression_, form_);
    };
    return examine_python_objects(read_, queries, hook).map([&](const PythonProcess& process) {
      python_process_ = process;
      if (process.installation && !process.installation->interpreter)
        python_value_ = {forward_error(process.installation->interpreter), /*is_in_module=*/true};
    });
  }

  Result<Evaluation> evaluate_native(QueryContext& queries) {
    if (expression_.is_global) return evaluate_native_global(queries);
    if (!thread_) {
      auto thread =
          ThreadVariables::open(read_, python_process_.value_or(PythonProcess()).get_frame_filter());
      if (!thread) return forward_error(thread);
      thread_ = std::move(*thread);
    }
    std::optional<Result<Evaluation>> local;
    const Status status = thread_->examine_frames(
        queries, [&](symbols::FrameVariables& frames) { local = frames.evaluate_local(expression_, form_); });
    if (!status) return forward_error(status);
    const auto* text = local && *local ? std::get_if<std::string>(&**local) : nullptr;
    const bool lacks_registers =
        local ? text != nullptr && text->find(symbols::kUnavailableMark) != std::string::npos
              : !thread_->is_stack_complete();
    if (lacks_registers && thread_->request_all_registers()) return evaluate_native(queries);
    if (local && thread_->is_copy_full())
      return make_error(E2BIG, "the elements lie on too many pages for one stop; select fewer with a slice");
    if (local || queries.has_missing_answers()) return local.value_or(Evaluation());
    return evaluate_native_global(queries);
  }

  Result<Evaluation> evaluate_native_global(QueryContext& queries) {
    auto address_space = open_address_space(*read_.process, *read_.modules);
    if (!address_space) return forward_error(address_space);
    const values::Expression expression = form_ == Form::kLine
                                              ? values::make_global_path(absl::StrReplaceAll(
                                                    expression_.text, {{"::", "."}, {"%", "."}, {"->", "."}}))
                                              : expression_;
    const symbols::ValueRequest request{form_, expression.steps};
    const auto variable = symbols::find_bound_global(
        queries,
        make_binder(*address_space, read_.thread.id, thread_ ? thread_->get_thread_pointer() : std::nullopt),
        address_space->list_files([](std::string_view /*path*/) { return true; }),
        read_program_path(*read_.process), make_variable_path(request), expression.text);
    if (!variable && variable.error().code == ENOENT && !expression.is_global)
      return make_error(ENOENT, "no frame of the thread has such a variable, and {}",
                        variable.error().message);
    if (!variable) return forward_error(variable);
    return *variable ? evaluate_global(**variable, request, *address_space, queries.get_times())
                     : Evaluation();
  }

  Result<std::string> summarize(const values::Array& array, TimePoint deadline) const {
    auto address_space = open_address_space(*read_.process, *read_.modules);
    if (!address_space) return forward_error(address_space);
    const RemoteMemory& memory = address_space->get_memory();
    const auto read_ranges = [&](std::span<const Range> ranges, std::span<std::byte> buffer) -> Status {
      if (Clock::now() >= deadline) {
        return make_error(ETIMEDOUT,
                          "the {} elements were not read by the deadline; raise `timeout` or select a slice",
                          array.count_elements());
      }
      return memory.read_ranges(ranges, buffer) == buffer.size() ? Status()
                                                                 : values::make_unreadable_array_error();
    };
    Result<std::string> text = summarize_array(array, read_ranges);
    return memory.is_released() ? make_exited_error() : text;
  }

  const VariableRead read_;
  const values::Expression expression_;
  const Form form_;
  std::optional<PythonProcess> python_process_;
  std::optional<python::Lookup> python_value_;
  std::shared_ptr<ThreadVariables> thread_;
  values::Array summarized_array_;
  Result<std::string> summary_;
  int summary_count_ = 0;
};

// Reads each variable of the subscripts once, before the expression.
class FileRead {
 public:
  FileRead(VariableRead read, std::string_view text, Form form)
      : read_(std::move(read)), text_(text), form_(form) {}

  Result<Bytes> read_content(QueryContext& queries) {
    if (!expression_) {
      auto expression = form_ == Form::kLine
                            ? values::make_global_path(text_)
                            : values::parse_expression(text_, [&](const values::Expression& variable) {
                                return read_integer(variable, queries);
                              });
      if (!expression && queries.has_missing_answers()) return Bytes();
      if (!expression) return forward_error(expression);
      expression_ = std::make_unique<ExpressionRead>(read_, std::move(*expression), form_);
    }
    return expression_->read_text(queries).map(
        [&](std::string&& text) { return select_range(make_bytes(std::move(text)), read_.range); });
  }

 private:
  Result<int64_t> read_integer(const values::Expression& variable, QueryContext& queries) {
    if (const auto known = integers_.find(variable.text); known != integers_.end()) return known->second;
    if (!variable_) variable_ = std::make_unique<ExpressionRead>(read_, variable, Form::kLeaves);
    const Result<std::string> text = variable_->read_text(queries);
    if (!text) return forward_error(text);
    if (queries.has_missing_answers()) return make_would_block_error();
    variable_.reset();
    int64_t integer = 0;
    if (!absl::SimpleAtoi(*text, &integer)) {
      return make_error(EINVAL, "the subscript {} is not an integer: {:.80}", quote_json(variable.text),
                        std::string_view(*text).substr(0, text->find('\n')));
    }
    return integers_[variable.text] = integer;
  }

  const VariableRead read_;
  const std::string text_;
  const Form form_;
  std::map<std::string, int64_t> integers_;
  std::unique_ptr<ExpressionRead> variable_;  // Of the first that `integers_` lacks.
  std::unique_ptr<ExpressionRead> expression_;
};

}  // namespace

Result<Bytes> read_expression(const VariableRead& read, std::string_view text, Form form,
                              QueryContext& queries) {
  queries.require_all_answers();
  return read_until_answered(
      read.process, queries,
      std::bind_front(&FileRead::read_content, std::make_shared<FileRead>(read, text, form)));
}

}  // namespace tgfs::process
