#include "provider/process/variables.h"

#include "provider/process/thread_variables.h"
#include "provider/python/variables.h"

namespace tgfs::process {

Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read) {
  queries.set_continuation([process, read](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return retry_after_exec(*process, [&] { return read(later_queries); });
  });
  return read(queries);
}

Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries) {
  std::vector<python::Variable> variables;
  bool has_omissions = false;
  const auto process = examine_python_objects(
      read, queries,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        variables = python::read_variables(reader, stack, interpreter_state);
        has_omissions = reader.has_omitted_objects();
      });
  if (!process) return forward_error(process);
  if (const auto& installation = process->installation; installation && !installation->interpreter) {
    if (!process->is_embedded) return forward_error(installation->interpreter);
    variables.push_back({"[python]", fmt::format("<{}>", installation->interpreter.error().message)});
  }
  symbols::InterpretedVariables interpreted{.has_omissions = has_omissions};
  for (const auto& [name, value] : variables) interpreted.text += symbols::format_variable_line(name, value);
  const auto thread = ThreadVariables::open(read, process->get_frame_filter());
  if (!thread) return forward_error(thread);
  const auto format_variables = [thread = *thread, interpreted, range = read.range](QueryContext& context) {
    std::string text;
    return thread
        ->examine_frames(
            context, [&](symbols::FrameVariables& frames) { text = frames.format_variables(interpreted); })
        .map([&] { return select_range(make_bytes(std::move(text)), range); });
  };
  return read_until_answered(read.process, queries, format_variables);
}

}  // namespace tgfs::process
