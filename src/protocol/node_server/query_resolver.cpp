#include "protocol/node_server/query_resolver.h"

#include <algorithm>

namespace tgfs {
namespace {

// A subject holds no open file until this node is chosen as its resolver.
constexpr size_t kMaxSubjectCount = 512;
constexpr size_t kMaxUnusedFileCount = 32;
constexpr size_t kMaxRunningJobCount = 4;
// After this time without progress, a job no longer delays the copies of its file at other paths.
constexpr Duration kStallTimeout = std::chrono::milliseconds(200);
// Most files have no debug file anywhere, and each search costs their file system several lookups.
constexpr size_t kMaxSearchCount = 2;
constexpr Duration kExitCheckInterval = std::chrono::seconds(2);

bool is_best_possible(const QueryAnswers& answers) {
  return answers.quality == AnswerQuality::kFull || answers.is_provisional;
}

ResolveState make_result(QueryAnswers answers) {
  ResolveState state{
      .has_result = true, .is_provisional = answers.is_provisional, .quality = answers.quality};
  size_t byte_count = 0;
  for (FileAnswer& answer : answers.answers) {
    if (byte_count >= kMaxAnswerBatchBytes) break;
    auto& added = state.answers.emplace_back();
    const size_t size = answer.bytes.size();
    if (size > kMaxAnswerBytes) continue;
    byte_count += size;
    added = std::move(answer);
  }
  return state;
}

}  // namespace

void QueryResolver::add_file(const QuerySubject& subject, std::shared_ptr<QueryableFile> file) {
  if (subjects_.size() >= kMaxSubjectCount && !subjects_.contains(subject)) evict_subject();
  SubjectState& state = subjects_[subject];
  state.last_use = ++use_count_;
  state.unused_files.push_front(std::move(file));
  // The destructor of an unused file does not block.
  if (state.unused_files.size() > kMaxUnusedFileCount) state.unused_files.pop_back();
}

void QueryResolver::prefer_file(const QuerySubject& subject, const QueryableFile& file) {
  add_file(subject, file.make_copy());
  subjects_.at(subject).preferred_file = file.make_copy();
}

bool QueryResolver::is_resolver(const QuerySubject& subject) const {
  const auto position = subjects_.find(subject);
  return position != subjects_.end() && position->second.file;
}

void QueryResolver::add_file_of_other_topic(const QuerySubject& subject) {
  for (auto other = subjects_.lower_bound({subject.file, 0});
       other != subjects_.end() && other->first.file == subject.file; ++other) {
    if (other->second.file) return add_file(subject, other->second.file->make_copy());
  }
}

void QueryResolver::evict_subject() {
  const auto oldest = std::ranges::min_element(subjects_, {}, [](const auto& entry) {
    return std::pair(!entry.second.running_paths.empty(), entry.second.last_use);
  });
  // A job refers to its subject.
  if (oldest->second.running_paths.empty()) close_file(std::move(subjects_.extract(oldest).mapped().file));
}

void QueryResolver::close_files_of_exited_processes() {
  exit_check_time_ = kNever;
  for (auto& [name, subject] : subjects_) {
    if (!subject.file || !subject.is_file_used) continue;
    subject.is_file_used = subject.file->has_process();
    if (subject.is_file_used) {
      exit_check_time_ = environment_.get_time() + kExitCheckInterval;
    } else {
      close_file(std::exchange(subject.file, subject.file->make_copy()));
    }
  }
}

// Closing a file waits for its file server.
void QueryResolver::close_file(FilePointer file) {
  if (file)
    environment_.run_blocking([owner = std::make_shared<FilePointer>(std::move(file))] { owner->reset(); },
                              [] {});
}

void QueryResolver::resolve_questions(ResolveOperation operation, TimePoint deadline, Completion on_done) {
  // An earlier operation is from an attempt that the front end has given up, and would restart its batch.
  std::erase_if(waiting_operations_, [&operation](const WaitingOperation& earlier) {
    if (earlier.operation.subject != operation.subject) return false;
    earlier.on_done(ResolveState());
    return true;
  });
  if (!subjects_.contains(operation.subject)) add_file_of_other_topic(operation.subject);
  waiting_operations_.push_back({std::move(operation), deadline, std::move(on_done)});
}

void QueryResolver::advance_time() {
  if (exit_check_time_ != kNever && environment_.get_time() >= exit_check_time_)
    close_files_of_exited_processes();
  for (auto position = waiting_operations_.begin(); position != waiting_operations_.end();) {
    auto state = advance_operation(*position);
    if (state) position->on_done(std::move(*state));
    position = state ? waiting_operations_.erase(position) : std::next(position);
  }
}

TimePoint QueryResolver::get_wakeup() const {
  TimePoint wakeup = exit_check_time_;
  for (const WaitingOperation& waiting : waiting_operations_) wakeup = std::min(wakeup, waiting.deadline);
  return wakeup;
}

std::optional<Result<ResolveState>> QueryResolver::advance_operation(const WaitingOperation& waiting) {
  const auto position = subjects_.find(waiting.operation.subject);
  if (position == subjects_.end()) return make_error(ESTALE, "the node server no longer knows the file");
  SubjectState& subject = position->second;
  subject.last_use = ++use_count_;
  if (subject.questions != waiting.operation.questions) {
    subject.questions = waiting.operation.questions;
    subject.answers.reset();
    subject.job_count = 0;
    subject.progress->read_byte_count = 0;
  }
  ResolveState state;
  if (advance_batch(waiting, subject)) {
    state = make_result(std::move(subject.answers).value_or(QueryAnswers()));
    subject.questions.clear();
  } else if (environment_.get_time() < waiting.deadline) {
    return std::nullopt;
  }
  state.read_byte_count = subject.progress->read_byte_count;
  state.wait_count = subject.progress->wait_count;
  return state;
}

bool QueryResolver::advance_batch(const WaitingOperation& waiting, SubjectState& subject) {
  if (subject.answers && is_best_possible(*subject.answers)) return true;
  const TimePoint now = environment_.get_time();
  const uint64_t progress_count = subject.progress->read_byte_count + subject.progress->wait_count;
  if (std::exchange(subject.progress_count, progress_count) < progress_count) subject.progress_time = now;
  if (!subject.running_paths.empty() && now < subject.progress_time + kStallTimeout) return false;

  const bool has_file = subject.answers && subject.answers->quality == AnswerQuality::kWithoutDebugFile;
  if (has_file && subject.job_count >= kMaxSearchCount && !subject.preferred_file) return true;
  if (start_job(waiting.operation, subject)) return false;
  // The process that asked first may have lost a file that the next one has.
  return has_file || (subject.running_paths.empty() && (!are_files_expected_ || now >= waiting.deadline));
}

bool QueryResolver::start_job(const ResolveOperation& operation, SubjectState& subject) {
  if (subject.running_paths.size() == kMaxRunningJobCount) return false;
  // The job owns its files, so that those it rejects are closed on its thread.
  const auto job = std::make_shared<Job>(Job{operation.questions});
  if (subject.preferred_file) {
    job->files.push_back(std::move(subject.preferred_file));
  } else if (subject.file && !subject.answers) {
    job->files.push_back(std::move(subject.file));
  }
  std::erase_if(subject.unused_files, [&](const FilePointer& file) {
    const bool is_taken = job->files.empty()
                              ? std::ranges::count(subject.running_paths, file->get_path()) == 0
                              : file->get_path() == job->files.front()->get_path();
    if (is_taken) job->files.push_back(file);
    return is_taken;
  });
  if (job->files.empty()) return false;

  ++subject.job_count;
  subject.progress_time = environment_.get_time();
  subject.running_paths.emplace_back(job->files.front()->get_path());
  const QueryParameters parameters{operation.subject.topic, subject.progress, operation.download_timeout};
  environment_.run_blocking([job, parameters] { run_job(*job, parameters); },
                            [this, job, &subject] {
                              finish_job(subject, *job);
                              on_worker_done_();
                            });
  return true;
}

void QueryResolver::run_job(Job& job, QueryParameters parameters) {
  FilePointer best_file = job.files.front();
  for (size_t index = 0; index < job.files.size() && !is_best_possible(job.answers); ++index) {
    if (job.answers.quality == AnswerQuality::kWithoutDebugFile && index >= kMaxSearchCount) break;
    parameters.min_quality = static_cast<AnswerQuality>(static_cast<int>(job.answers.quality) + 1);
    QueryAnswers answers = job.files[index]->answer_questions(job.questions, parameters);
    if (answers.quality <= job.answers.quality) continue;
    job.answers = std::move(answers);
    best_file = job.files[index];
  }
  job.files = {best_file};
}

void QueryResolver::finish_job(SubjectState& subject, Job& job) {
  FilePointer file = std::move(job.files.front());
  subject.running_paths.erase(std::ranges::find(subject.running_paths, file->get_path()));
  const bool is_better = job.questions == subject.questions &&
                         (!subject.answers || job.answers.quality > subject.answers->quality);
  // A job for questions that were replaced may still have found the best file.
  const bool has_best_file = job.answers.quality == AnswerQuality::kFull;
  if (is_better) subject.answers = std::move(job.answers);
  if (is_better || has_best_file || !subject.file) std::swap(subject.file, file);
  close_file(std::move(file));
  subject.is_file_used = true;
  exit_check_time_ = std::min(exit_check_time_, environment_.get_time() + kExitCheckInterval);
}

}  // namespace tgfs
