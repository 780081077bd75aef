#include "simulator/symbol_model.h"

#include "provider/entry/entry.h"

namespace tgfs::simulation {

class SymbolModel::File final : public QueryableFile {
 public:
  File(Scheduler& scheduler, NodeExecutable& executable) : scheduler_(scheduler), executable_(executable) {}

  std::string_view get_path() const override { return "solver"; }
  std::shared_ptr<QueryableFile> make_copy() const override {
    return std::make_shared<File>(scheduler_, executable_);
  }

  QueryAnswers answer_questions(std::span<const std::string> questions,
                                const QueryParameters& parameters) override {
    scheduler_.block_worker_until(executable_.stuck_until);
    for (TimePoint time = scheduler_.get_time(); executable_.has_progress && time < executable_.stuck_until;
         time += 50ms) {
      scheduler_.schedule_at(time, [progress = parameters.progress] { progress->read_byte_count += 1000; });
    }
    QueryAnswers result{.quality = executable_.quality, .is_provisional = executable_.is_provisional};
    if (result.quality == AnswerQuality::kNone) return result;
    for (const std::string& question : questions) {
      result.answers.push_back({format_frame(executable_.version + question, result.quality)});
    }
    executable_.answered_count += questions.size();
    return result;
  }

  Result<bool> has_debug_file(std::string_view /*debug_link*/, bool /*may_download*/) const override {
    scheduler_.block_worker_until(executable_.stuck_until);
    return executable_.quality == AnswerQuality::kFull;
  }

  bool has_process() const override { return true; }

 private:
  Scheduler& scheduler_;
  NodeExecutable& executable_;
};

std::string SymbolModel::format_frame(std::string_view function, AnswerQuality quality) {
  return fmt::format("function_{:x}_quality_{}\n", compute_digest(function).low, static_cast<int>(quality));
}

Result<Bytes> SymbolModel::name_stack(uint32_t node, const Bytes& stack, QueryContext& queries) {
  const auto append_frame = [this, node, stack](QueryContext& context, Blocking /*blocking*/) {
    const QuerySubject subject{compute_digest("solver" + executables_[node].version)};
    const auto open_file = [&] { return std::make_shared<File>(scheduler_, executables_[node]); };
    const auto frame = context.find_answer(subject, stack.view, open_file);
    const std::string function = executables_[node].version + std::string(stack.view);
    if (frame && frame->view == format_frame(function, AnswerQuality::kWithoutDebugFile))
      context.require_no_debug_file(subject, {}, "solver.debug", open_file);
    return make_bytes(fmt::format("{}{}", stack.view, frame ? frame->view : kUnnamedFrame));
  };
  queries.set_continuation(append_frame);
  return append_frame(queries, Blocking::kForbidden);
}

std::vector<uint32_t> SymbolModel::list_resolvers() const {
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < executables_.size(); ++node) {
    if (executables_[node].answered_count > 0) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tgfs::simulation
