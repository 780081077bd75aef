#include "provider/entry/file_query.h"

#include "provider/entry/entry.h"

namespace tgfs {

Digest compute_question_key(const QuerySubject& subject, std::string_view question) {
  const std::array<Digest, 3> parts = {subject.file, compute_digest(question), Digest{subject.topic}};
  return compute_digest({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

std::optional<Bytes> AnswerCache::find_answer(const Digest& key) {
  const std::lock_guard lock(mutex_);
  return answers_.find_content(key);
}

void AnswerCache::add_answer(const Digest& key, Bytes answer) {
  const std::lock_guard lock(mutex_);
  answers_.add_content(key, std::move(answer));
}

void AnswerCache::clear() {
  const std::lock_guard lock(mutex_);
  answers_ = ContentCache(kMaxBytes);
}

std::optional<Bytes> QueryContext::find_answer(
    const QuerySubject& subject, std::string_view question,
    absl::FunctionRef<std::shared_ptr<QueryableFile>()> open_file) {
  const Digest key = compute_question_key(subject, question);
  if (const auto received = received_answers_.find(key); received != received_answers_.end()) {
    return received->second;
  }
  if (auto cached = cache_->find_answer(key)) return cached;
  missing_questions_.try_emplace(key, MissingQuestion{subject, std::string(question)});
  has_new_questions_ = true;
  if (auto& file = files_[subject]; !file) file = open_file();
  return std::nullopt;
}

std::vector<std::pair<Digest, QueryContext::MissingQuestion>> QueryContext::take_new_questions() {
  if (!std::exchange(has_new_questions_, false)) return {};
  return {missing_questions_.begin(), missing_questions_.end()};
}

void QueryContext::abandon_questions() {
  has_expired_ = true;
  for (const auto& [key, question] : std::exchange(missing_questions_, {}))
    received_answers_[key] = std::nullopt;
}

void QueryContext::set_answer(const Digest& key, const std::optional<Bytes>& answer) {
  if (missing_questions_.erase(key) != 0) received_answers_[key] = answer;
}

void QueryContext::set_timeout(const Digest& key) {
  has_timeout_ |= missing_questions_.contains(key);
  set_answer(key, std::nullopt);
}

Result<Bytes> QueryContext::run_continuation(Blocking blocking) {
  missing_questions_.clear();
  // A copy, because the continuation may replace itself.
  return Continuation(continuation_)(*this, blocking);
}

Result<Bytes> read_with_local_answers(absl::FunctionRef<Result<Bytes>(QueryContext&)> read) {
  AnswerCache cache;
  QueryContext queries(cache);
  Result<Bytes> content = read(queries);
  std::map<QuerySubject, std::shared_ptr<QueryableFile>> files;
  while (content && queries.needs_continuation()) {
    std::map<QuerySubject, std::vector<std::string>> questions_by_subject;
    for (const auto& [key, missing] : queries.take_new_questions()) {
      questions_by_subject[missing.subject].push_back(missing.question);
    }
    files.merge(queries.take_files());
    for (const auto& [subject, questions] : questions_by_subject) {
      QueryAnswers result = files.at(subject)->answer_questions(questions, {.topic = subject.topic});
      for (size_t index = 0; index < questions.size(); ++index) {
        std::optional<Bytes> answer;
        if (result.quality != AnswerQuality::kNone) answer = make_bytes(std::move(result.answers[index]));
        queries.set_answer(compute_question_key(subject, questions[index]), answer);
      }
    }
    content = queries.run_continuation(Blocking::kAllowed);
  }
  return content;
}

}  // namespace tgfs
