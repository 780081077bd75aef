// Questions about a file that many nodes have, such as the name of the function at an address. One node
// server reads the file and answers for the whole session. Questions and answers are opaque to the protocol.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/common/codec.h"
#include "base/common/content_cache.h"
#include "base/common/time.h"

namespace tgfs {

enum class Blocking : uint8_t;

// The questions of one subject are answered in order. Other subjects, also of the same file, do not wait.
struct QuerySubject {
  Digest file;  // Equal on all hosts for one file, and different for any two files.
  uint8_t topic = 0;

  auto operator<=>(const QuerySubject&) const = default;
  TGFS_FIELDS(file, topic)
};

// Identifies an answer in caches and messages.
Digest compute_question_key(const QuerySubject& subject, std::string_view question);

// What a node could read. Below kFull, the front end also asks other nodes, and takes the best answers.
enum class AnswerQuality : uint8_t {
  kNone,              // There are no answers.
  kWithoutFile,       // Only the parts that a process has mapped.
  kWithoutDebugFile,  // The file, which lacks the tables for this topic.
  kFull
};

struct QueryAnswers {
  AnswerQuality quality = AnswerQuality::kNone;
  std::vector<std::string> answers;  // One for each question, unless `quality` is kNone.
  // A download may soon give better answers, so these serve only the reads that are waiting.
  bool is_provisional = false;
};

// A larger answer is dropped.
inline constexpr size_t kMaxAnswerBytes = size_t{1} << 20;

// Shows that a slow resolver is not hung.
struct QueryProgress {
  std::atomic<uint64_t> read_byte_count = 0;
  std::atomic<uint64_t> wait_count = 0;  // Increases during a wait that has a timeout.
};

struct QueryParameters {
  uint8_t topic = 0;
  std::shared_ptr<QueryProgress> progress = std::make_shared<QueryProgress>();  // The same in each call.
  Duration download_timeout{};
  // The caller already has answers of any lower quality, so the file need not compute such.
  AnswerQuality min_quality = AnswerQuality::kNone;
};

// One node's access to a file. Created without I/O.
class QueryableFile {
 public:
  virtual ~QueryableFile() = default;

  // Copies of the file at other paths may be on other file systems.
  virtual std::string_view get_path() const = 0;
  // Returns the same access, unused, for another topic. Thread-safe.
  virtual std::shared_ptr<QueryableFile> make_copy() const = 0;
  // Runs on a worker thread, and may block forever, as may the destructor. All calls have one topic, and do
  // not overlap. An answer must depend only on the question and on the contents of the file and of its debug
  // files.
  virtual QueryAnswers answer_questions(std::span<const std::string> questions,
                                        const QueryParameters& parameters) = 0;
};

// The answers that a node server has received. Thread-safe.
class AnswerCache {
 public:
  std::optional<Bytes> find_answer(const Digest& key);
  void add_answer(const Digest& key, Bytes answer);
  void clear();

 private:
  static constexpr size_t kMaxBytes = size_t{8} << 20;

  std::mutex mutex_;
  ContentCache answers_{kMaxBytes};
};

// The questions of one read of one file. No call blocks.
//
// A read that lacks an answer returns the best content that it can produce without it, and sets a
// continuation. The node server calls that when the missing answers have arrived, or at the deadline with
// those that have, and its result replaces the content. It may ask further questions, and is then called
// again.
class QueryContext {
 public:
  // Follows the rules of Entry::read, with the ordering key of the entry. But a call that must not block can
  // overlap with a later read of that key.
  using Continuation = std::function<Result<Bytes>(QueryContext& queries, Blocking blocking)>;

  struct MissingQuestion {
    QuerySubject subject;
    std::string question;
  };

  explicit QueryContext(AnswerCache& cache) : cache_(&cache) {}

  // Returns nothing if the answer has not arrived, or if no node has one. `open_file` is called at most once
  // for each subject with a missing answer.
  std::optional<Bytes> find_answer(const QuerySubject& subject, std::string_view question,
                                   absl::FunctionRef<std::shared_ptr<QueryableFile>()> open_file);
  bool has_missing_answers() const { return !missing_questions_.empty(); }
  // Content that was computed from answers is cached with them, and only if all answers so far came from the
  // cache: the others may be provisional. `key` must cover all other inputs.
  std::optional<Bytes> find_derived_content(const Digest& key) { return cache_->find_answer(key); }
  void store_derived_content(const Digest& key, const Bytes& content) {
    if (missing_questions_.empty() && received_answers_.empty()) cache_->add_answer(key, content);
  }
  // Whether this is the last call, at the deadline, which cannot block.
  bool has_expired() const { return has_expired_; }
  void set_continuation(Continuation continuation) { continuation_ = std::move(continuation); }

  // The remaining methods are for the node server.
  bool needs_continuation() const { return continuation_ && has_missing_answers(); }
  // Returns each missing question once, with its key.
  std::vector<std::pair<Digest, MissingQuestion>> take_new_questions();
  // Makes `take_new_questions` return the missing questions again.
  void renew_questions() { has_new_questions_ = true; }
  // Records that no missing answer will arrive in time.
  void abandon_questions();
  // Returns each file once.
  std::map<QuerySubject, std::shared_ptr<QueryableFile>> take_files() { return std::exchange(files_, {}); }
  // Does nothing unless `key` is missing. An empty `answer` means that no node has one.
  void set_answer(const Digest& key, const std::optional<Bytes>& answer);
  // Does nothing unless `key` is missing.
  void set_timeout(const Digest& key);
  // Whether an answer that may exist has not arrived in time.
  bool has_timeout() const { return has_timeout_; }
  Result<Bytes> run_continuation(Blocking blocking);

 private:
  AnswerCache* cache_;
  std::map<Digest, MissingQuestion> missing_questions_;
  std::map<QuerySubject, std::shared_ptr<QueryableFile>> files_;
  // Kept here as well as in the cache, so that a read ends even if its answers exceed the cache.
  std::map<Digest, std::optional<Bytes>> received_answers_;
  bool has_new_questions_ = false;
  bool has_expired_ = false;
  bool has_timeout_ = false;
  Continuation continuation_;
};

// Calls `read`, and then its continuation until nothing is missing. The files answer on the calling thread.
Result<Bytes> read_with_local_answers(absl::FunctionRef<Result<Bytes>(QueryContext&)> read);

}  // namespace tgfs
