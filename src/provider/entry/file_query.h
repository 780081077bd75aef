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
#include <variant>
#include <vector>

#include "base/common/codec.h"
#include "base/common/content_cache.h"
#include "base/common/error.h"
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
  kWithoutFile,       // The file is deleted, or it or its debug file is unreadable.
  kWithoutDebugFile,  // The file, which lacks the tables for this topic.
  kFull
};

struct FileAnswer {
  std::string bytes;
  bool is_exact = false;  // It is final whatever the quality.

  TGFS_FIELDS(bytes, is_exact)
};

struct QueryAnswers {
  AnswerQuality quality = AnswerQuality::kNone;
  std::vector<FileAnswer> answers;  // One for each question, unless `quality` is kNone.
  bool is_provisional = false;      // A download may give better answers.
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
  // Returns whether this node has the debug file that an answer describes by `debug_link`. Does not read the
  // file itself. Thread-safe, and may block forever.
  virtual Result<bool> has_debug_file(std::string_view debug_link, bool may_download) const = 0;
  // Whether the process that has mapped the file still exists. Does not block.
  virtual bool has_process() const = 0;
};

// The answers that a node server has received. Thread-safe.
class AnswerCache {
 public:
  std::optional<Bytes> find_answer(const Digest& key);
  void add_answer(const Digest& key, Bytes answer);
  // Does nothing unless the cache still has `version`.
  void add_derived_content(const Digest& key, Bytes content, uint64_t version);
  void clear();
  // Increases with each `clear`, which invalidates everything that was computed from answers.
  uint64_t get_version() const { return version_; }

 private:
  std::mutex mutex_;  // Orders `add_derived_content` and `clear`.
  ContentCache answers_{get_process_budget()};
  std::atomic<uint64_t> version_ = 0;
};

// A step of a read returns the time by which it needs the next step, or the content.
using StepResult = std::variant<TimePoint, Result<Bytes>>;

// What the previous read of a file predicts for the next.
struct StepHints {
  Duration total_time{};         // Of all steps.
  int cpu = -1;                  // The process must run on this CPU between two steps.
  bool needs_interrupt = false;  // The process has no timer, so the read stops it at once.
};

struct ReadTimes {
  TimePoint start_time = kNever;  // Of the operation. What was observed since then is current.
  TimePoint deadline = kNever;    // A read that fails by then still reports its own cause.
  // May be null. Becomes true once nobody awaits the result, so that a read stops pausing its process.
  std::shared_ptr<const std::atomic<bool>> abandonment;

  bool is_abandoned() const { return abandonment && *abandonment; }
};

// The questions of one read of one file. No call blocks.
//
// A read that lacks an answer returns the best content that it can produce without it, and sets a
// continuation. The node server calls that when the missing answers have arrived, or at the deadline with
// those that have, and its result replaces the content. It may ask further questions, and is then called
// again. A read that lacks a final answer in the end is undecided, and makes its result partial.
class QueryContext {
 public:
  // Follows the rules of Entry::read, with the ordering key of the entry. But a call that must not block can
  // overlap with a later read of that key.
  using Continuation = std::function<Result<Bytes>(QueryContext& queries, Blocking blocking)>;
  // Each step may block, but does not wait for a process. All steps get the same object.
  using Steps = std::function<StepResult(QueryContext& queries)>;
  using FileOpener = absl::FunctionRef<std::shared_ptr<QueryableFile>()>;

  struct MissingQuestion {
    QuerySubject subject;
    std::string question;
    // If set, this node answers: it searches for the debug file of this file, and `question` is the link.
    std::shared_ptr<QueryableFile> searched_file;
    bool is_optional = false;
  };

  explicit QueryContext(AnswerCache& cache, const ReadTimes& times = {}, bool needs_function_ids = false)
      : cache_(&cache),
        cache_version_(cache.get_version()),
        times_(times),
        needs_function_ids_(needs_function_ids) {}

  const ReadTimes& get_times() const { return times_; }
  // Whether a whole stack file must have kFunctionIdHeader and the IDs of its named functions.
  bool needs_function_ids() const { return needs_function_ids_; }
  // For a read that returns EWOULDBLOCK: the caller may run `steps` instead of repeating the read.
  void offer_steps(Steps steps, const StepHints& hints) { offered_steps_ = {std::move(steps), hints}; }

  // Returns nothing if the answer has not arrived, or if no node has one. `open_file` is called at most once
  // for each subject with a missing answer. With `is_optional`, a failure only leaves the answer absent.
  std::optional<Bytes> find_answer(const QuerySubject& subject, std::string_view question,
                                   FileOpener open_file, bool is_optional = false);
  // For an answer whose resolver had no debug file: the read is decided only if this node has none either.
  // Files with one `location` have the same search paths.
  void require_no_debug_file(const QuerySubject& subject, const Digest& location, std::string_view debug_link,
                             FileOpener open_file);
  // Returns whether the caller may block. If not, the continuation will run with that permission.
  bool request_blocking();
  bool has_missing_answers() const { return has_open_questions() || needs_blocking_; }
  // Makes the read undecided. The first cause is kept.
  void add_failure(const Error& cause);
  const std::optional<Error>& get_failure() const { return failure_; }
  // Makes an undecided read fail with its cause, for content that is useless without every answer.
  void require_all_answers() { needs_all_answers_ = true; }
  bool needs_all_answers() const { return needs_all_answers_; }
  // Whether all answers so far are final. Only then may content that was computed from them be cached, for as
  // long as the cache has the same version.
  bool is_decided() const { return !has_missing_answers() && !failure_; }
  // Caches such content with the answers. `key` must cover all other inputs.
  std::optional<Bytes> find_derived_content(const Digest& key);
  void store_derived_content(const Digest& key, const Bytes& content) {
    if (is_decided()) cache_->add_derived_content(key, content, cache_version_);
  }
  // Whether this is the last call, at the deadline, which cannot block.
  bool has_expired() const { return has_expired_; }
  void set_continuation(Continuation continuation) { continuation_ = std::move(continuation); }

  // The remaining methods are for the node server.
  std::pair<Steps, StepHints> take_steps() { return std::exchange(offered_steps_, {}); }
  bool has_open_questions() const { return !missing_questions_.empty(); }
  bool needs_continuation() const { return continuation_ && has_missing_answers(); }
  // Returns each missing question once, with its key.
  std::vector<std::pair<Digest, MissingQuestion>> take_new_questions();
  // Makes `take_new_questions` return the missing questions again.
  void renew_questions() { has_new_questions_ = true; }
  // Records that no missing answer will arrive in time.
  void abandon_questions();
  // Returns each file once.
  std::map<QuerySubject, std::shared_ptr<QueryableFile>> take_files() { return std::exchange(files_, {}); }
  // Does nothing unless `key` is missing. `failure` is the reason why `answer` is absent or not final.
  void set_answer(const Digest& key, const std::optional<Bytes>& answer,
                  const std::optional<Error>& failure = {});
  bool has_used_answers() const { return has_used_answers_; }
  Result<Bytes> run_continuation(Blocking blocking);

 private:
  AnswerCache* cache_;
  uint64_t cache_version_;
  ReadTimes times_;
  bool needs_function_ids_;
  std::pair<Steps, StepHints> offered_steps_;
  std::map<Digest, MissingQuestion> missing_questions_;
  std::map<QuerySubject, std::shared_ptr<QueryableFile>> files_;
  std::map<QuerySubject, std::string> paths_;
  // Kept here as well as in the cache, so that a read ends even if its answers exceed the cache.
  std::map<Digest, std::optional<Bytes>> received_answers_;
  bool has_new_questions_ = false;
  bool may_block_ = false;
  bool needs_blocking_ = false;
  bool has_expired_ = false;
  bool needs_all_answers_ = false;
  bool has_used_answers_ = false;
  std::optional<Error> failure_;
  Continuation continuation_;
};

inline Error make_answer_timeout_error() {
  return {ETIMEDOUT, "no node server had read the symbols by the deadline"};
}

// Calls `read`, and then its continuation until nothing is missing. The files answer on the calling thread.
Result<Bytes> read_with_local_answers(absl::FunctionRef<Result<Bytes>(QueryContext&)> read);

}  // namespace tgfs
