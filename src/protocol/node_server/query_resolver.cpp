#include "protocol/node_server/query_resolver.h"

#include <algorithm>

namespace tgfs {
namespace {

// A subject holds no open file until this node is chosen as its resolver.
constexpr size_t kMaxSubjectCount = 512;
constexpr size_t kMaxAlternativeCount = 32;

}  // namespace

void QueryResolver::add_file(const QuerySubject& subject, std::shared_ptr<QueryableFile> file) {
  if (subjects_.size() >= kMaxSubjectCount && !subjects_.contains(subject)) evict_subject();
  SubjectState& state = subjects_[subject];
  state.last_use = ++use_count_;
  state.alternative_files.push_front(std::move(file));
  // The file has never been used, so its destructor does not block.
  if (state.alternative_files.size() > kMaxAlternativeCount) state.alternative_files.pop_back();
}

void QueryResolver::evict_subject() {
  const auto oldest = std::ranges::min_element(subjects_, {}, [](const auto& entry) {
    return std::pair(entry.second.is_running, entry.second.last_use);
  });
  if (oldest->second.is_running) return;
  // Closing a file waits for its file server.
  auto file = std::make_shared<FilePointer>(std::move(oldest->second.file));
  subjects_.erase(oldest);
  environment_.run_blocking([file] { file->reset(); }, [] {});
}

void QueryResolver::resolve_questions(ResolveOperation operation, TimePoint deadline, Completion on_done) {
  waiting_operations_.push_back({std::move(operation), deadline, std::move(on_done)});
}

void QueryResolver::advance_time() {
  for (auto position = waiting_operations_.begin(); position != waiting_operations_.end();) {
    auto state = advance_operation(*position);
    if (state) position->on_done(std::move(*state));
    position = state ? waiting_operations_.erase(position) : std::next(position);
  }
}

TimePoint QueryResolver::get_wakeup() const {
  TimePoint wakeup = kNever;
  for (const WaitingOperation& waiting : waiting_operations_) wakeup = std::min(wakeup, waiting.deadline);
  return wakeup;
}

std::optional<Result<ResolveState>> QueryResolver::advance_operation(const WaitingOperation& waiting) {
  const auto position = subjects_.find(waiting.operation.subject);
  if (position == subjects_.end()) return make_error(ESTALE, "the node server no longer knows the file");
  SubjectState& subject = position->second;
  subject.last_use = ++use_count_;
  const bool is_due = environment_.get_time() >= waiting.deadline;
  const bool has_result =
      subject.finished_job && subject.finished_job->questions == waiting.operation.questions;
  // The process that asked first may have lost a file that the next one has.
  const bool lacks_file = has_result && subject.finished_job->result.quality <= AnswerQuality::kWithoutFile;
  ResolveState state;
  if (has_result && (!lacks_file || is_due || (subject.alternative_files.empty() && !are_files_expected_))) {
    state = std::move(std::exchange(subject.finished_job, nullptr)->result);
  } else if (!subject.is_running && (!has_result || !subject.alternative_files.empty())) {
    start_job(waiting.operation, subject);
  }
  if (!state.has_result && !is_due) return std::nullopt;
  state.read_byte_count = subject.progress->read_byte_count;
  state.wait_count = subject.progress->wait_count;
  return state;
}

void QueryResolver::start_job(const ResolveOperation& operation, SubjectState& subject) {
  subject.is_running = true;
  subject.finished_job = nullptr;
  subject.progress->read_byte_count = 0;
  // The job owns the files, so that those it rejects are closed on its thread.
  const auto job = std::make_shared<Job>(
      Job{operation.questions, std::move(subject.file), std::exchange(subject.alternative_files, {})});
  const QueryParameters parameters{operation.subject.topic, subject.progress, operation.download_timeout};
  environment_.run_blocking([job, parameters] { run_job(*job, parameters); },
                            [this, job, &subject] {
                              subject.is_running = false;
                              subject.file = std::move(job->file);
                              subject.finished_job = job;
                              on_worker_done_();
                            });
}

void QueryResolver::run_job(Job& job, QueryParameters parameters) {
  std::deque<FilePointer> files = std::exchange(job.alternative_files, {});
  if (job.file) files.push_front(job.file);
  job.file = files.front();
  QueryAnswers best;
  for (size_t index = 0; index < files.size() && best.quality != AnswerQuality::kFull && !best.is_provisional;
       ++index) {
    // Most files have no debug file anywhere, and each search costs their file system several lookups.
    if (best.quality == AnswerQuality::kWithoutDebugFile && index > 1) break;
    parameters.min_quality = static_cast<AnswerQuality>(static_cast<int>(best.quality) + 1);
    QueryAnswers answers = files[index]->answer_questions(job.questions, parameters);
    if (answers.quality <= best.quality) continue;
    best = std::move(answers);
    job.file = files[index];
  }
  job.result = {.has_result = true, .is_provisional = best.is_provisional, .quality = best.quality};
  size_t byte_count = 0;
  for (std::string& answer : best.answers) {
    if (byte_count >= kMaxAnswerBatchBytes) break;
    auto& added = job.result.answers.emplace_back();
    if (answer.size() > kMaxAnswerBytes) continue;
    byte_count += answer.size();
    added = std::move(answer);
  }
}

}  // namespace tgfs
