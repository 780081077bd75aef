#include "provider/entry/file_query.h"

#include "base/common/text.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {

Digest compute_question_key(const QuerySubject& subject, std::string_view question) {
  const std::array<Digest, 3> parts = {subject.file, compute_digest(question), Digest{subject.topic}};
  return compute_digest({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

std::optional<Bytes> AnswerCache::find_answer(const Digest& key) { return answers_.find_content(key); }

void AnswerCache::add_answer(const Digest& key, Bytes answer) {
  answers_.add_content(key, std::move(answer));
}

void AnswerCache::add_derived_content(const Digest& key, Bytes content, uint64_t version) {
  const std::lock_guard lock(mutex_);
  if (version == version_) answers_.add_content(key, std::move(content));
}

void AnswerCache::clear() {
  const std::lock_guard lock(mutex_);
  answers_.clear();
  ++version_;
}

std::optional<Bytes> QueryContext::find_answer(const QuerySubject& subject, std::string_view question,
                                               FileOpener open_file, bool is_optional) {
  const Digest key = compute_question_key(subject, question);
  if (const auto received = received_answers_.find(key); received != received_answers_.end()) {
    return received->second;
  }
  if (auto cached = find_derived_content(key)) return cached;
  missing_questions_.try_emplace(key, MissingQuestion{subject, std::string(question), nullptr, is_optional});
  has_new_questions_ = true;
  if (auto& file = files_[subject]; !file) {
    file = open_file();
    paths_[subject] = file->get_path();
  }
  return std::nullopt;
}

void QueryContext::require_no_debug_file(const QuerySubject& subject, const Digest& location,
                                         std::string_view debug_link, FileOpener open_file) {
  const Digest link_key = compute_question_key(subject, debug_link);
  const Digest key{link_key.low ^ location.low, ~link_key.high ^ location.high};
  if (received_answers_.contains(key) || missing_questions_.contains(key) || cache_->find_answer(key)) return;
  const auto file = open_file();
  missing_questions_.emplace(key, MissingQuestion{subject, std::string(debug_link), file});
  paths_[subject] = file->get_path();
  has_new_questions_ = true;
}

bool QueryContext::request_blocking() {
  if (has_expired_) add_failure(make_answer_timeout_error());
  needs_blocking_ = !may_block_ && !has_expired_;
  return may_block_ && !has_expired_;
}

void QueryContext::add_failure(const Error& cause) {
  if (!failure_) failure_ = cause;
}

std::optional<Bytes> QueryContext::find_derived_content(const Digest& key) {
  has_used_answers_ = true;
  return cache_->find_answer(key);
}

std::vector<std::pair<Digest, QueryContext::MissingQuestion>> QueryContext::take_new_questions() {
  if (!std::exchange(has_new_questions_, false)) return {};
  return {missing_questions_.begin(), missing_questions_.end()};
}

void QueryContext::abandon_questions() {
  has_expired_ = true;
  needs_blocking_ = false;
  while (!missing_questions_.empty())
    set_answer(missing_questions_.begin()->first, std::nullopt, make_answer_timeout_error());
}

void QueryContext::set_answer(const Digest& key, const std::optional<Bytes>& answer,
                              const std::optional<Error>& failure) {
  const auto missing = missing_questions_.extract(key);
  if (missing.empty()) return;
  received_answers_[missing.key()] = answer;
  if (failure && missing.mapped().is_optional) {
    received_answers_[missing.key()].reset();
  } else if (failure) {
    add_failure({failure->code,
                 fmt::format("{}: {}", quote_json(paths_[missing.mapped().subject]), failure->message)});
  }
}

Result<Bytes> QueryContext::run_continuation(Blocking blocking) {
  may_block_ = blocking == Blocking::kAllowed;
  if (needs_blocking_ && !may_block_) return make_would_block_error();
  needs_blocking_ = false;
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
      if (missing.searched_file) {
        queries.set_answer(key, Bytes());  // The resolver has searched on this node.
      } else {
        questions_by_subject[missing.subject].push_back(missing.question);
      }
    }
    files.merge(queries.take_files());
    for (const auto& [subject, questions] : questions_by_subject) {
      QueryAnswers result = files.at(subject)->answer_questions(questions, {.topic = subject.topic});
      for (size_t index = 0; index < questions.size(); ++index) {
        std::optional<Bytes> answer;
        std::optional<Error> failure;
        if (result.quality == AnswerQuality::kNone) {
          failure = {EIO, "the symbols are unreadable"};
        } else {
          answer = make_bytes(std::move(result.answers[index].bytes));
        }
        queries.set_answer(compute_question_key(subject, questions[index]), answer, failure);
      }
    }
    content = queries.run_continuation(Blocking::kAllowed);
  }
  return content;
}

}  // namespace tgfs
