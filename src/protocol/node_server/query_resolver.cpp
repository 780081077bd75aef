#include "protocol/node_server/query_resolver.h"

#include <algorithm>

namespace tgfs {
namespace {

// A subject holds no open file until this node is chosen as its resolver.
constexpr size_t kMaxSubjectCount = 512;

}  // namespace

void QueryResolver::add_file(const QuerySubject& subject, std::shared_ptr<QueryableFile> file) {
  if (subjects_.size() >= kMaxSubjectCount && !subjects_.contains(subject)) evict_subject();
  SubjectState& state = subjects_[subject];
  state.last_use = ++use_count_;
  // A replaced alternative has never been used, so its destructor does not block.
  if (file != state.file) (state.file ? state.alternative_file : state.file) = std::move(file);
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
  advance_time();
}

void QueryResolver::advance_time() {
  for (auto position = waiting_operations_.begin(); position != waiting_operations_.end();) {
    auto state = advance_operation(*position);
    if (state) position->on_done(std::move(*state));
    position = state ? waiting_operations_.erase(position) : std::next(position);
  }
}

std::optional<Result<ResolveState>> QueryResolver::advance_operation(const WaitingOperation& waiting) {
  const auto position = subjects_.find(waiting.operation.subject);
  if (position == subjects_.end()) return make_error(ESTALE, "the node server no longer knows the file");
  SubjectState& subject = position->second;
  subject.last_use = ++use_count_;
  ResolveState state;
  if (subject.finished_job && subject.finished_job->questions == waiting.operation.questions) {
    state = std::move(std::exchange(subject.finished_job, nullptr)->result);
  } else if (!subject.is_running) {
    start_job(waiting.operation, subject);
  }
  if (!state.has_result && environment_.get_time() < waiting.deadline) return std::nullopt;
  state.read_byte_count = subject.progress->read_byte_count;
  return state;
}

void QueryResolver::start_job(const ResolveOperation& operation, SubjectState& subject) {
  subject.is_running = true;
  subject.progress->read_byte_count = 0;
  const auto job =
      std::make_shared<Job>(Job{operation.questions, subject.file, std::move(subject.alternative_file)});
  // The job's reference must be the last one if the alternative replaces the file. See `evict_subject`.
  subject.file = nullptr;
  environment_.run_blocking(
      [job, topic = operation.subject.topic, progress = subject.progress] { run_job(*job, topic, progress); },
      [this, job, &subject] {
        subject.is_running = false;
        FilePointer added_file = std::exchange(subject.file, std::move(job->file));
        if (!subject.alternative_file && added_file != subject.file) subject.alternative_file = added_file;
        subject.finished_job = job;
        advance_time();
        on_worker_done_();
      });
}

void QueryResolver::run_job(Job& job, uint8_t topic, const std::shared_ptr<QueryProgress>& progress) {
  QueryAnswers best = job.file->answer_questions(topic, job.questions, progress);
  if (job.alternative_file && best.quality != AnswerQuality::kFull) {
    QueryAnswers other = job.alternative_file->answer_questions(topic, job.questions, progress);
    if (other.quality > best.quality) {
      best = std::move(other);
      job.file = job.alternative_file;
    }
  }
  job.alternative_file = nullptr;
  job.result = {.has_result = true, .quality = best.quality};
  size_t byte_count = 0;
  for (std::string& answer : best.answers) {
    if (byte_count >= kMaxAnswerBatchBytes) break;
    auto& added = job.result.answers.emplace_back();
    if (answer.size() > kMaxAnswerBytes) continue;
    byte_count += answer.size();
    added = std::move(answer);
  }
}

TimePoint QueryResolver::get_wakeup() const {
  TimePoint wakeup = kNever;
  for (const WaitingOperation& waiting : waiting_operations_) wakeup = std::min(wakeup, waiting.deadline);
  return wakeup;
}

}  // namespace tgfs
