// Answers the front end's questions about the files that this node has itself asked about.
#pragma once

#include <list>
#include <map>

#include "base/common/environment.h"
#include "protocol/overlay/query_messages.h"

namespace tgfs {

// A subject occupies one worker thread, and one more for each copy of its file that hangs. So a hung file
// delays only the questions about it.
class QueryResolver {
 public:
  using Completion = std::function<void(Result<ResolveState>)>;

  // `on_worker_done` runs after the resolver has handled the end of a call on a worker thread.
  QueryResolver(Environment& environment, std::function<void()> on_worker_done)
      : environment_(environment), on_worker_done_(std::move(on_worker_done)) {}

  void add_file(const QuerySubject& subject, std::shared_ptr<QueryableFile> file);
  // Makes `file` the next to be tried.
  void prefer_file(const QuerySubject& subject, const QueryableFile& file);
  // Whether this node has been asked about `subject`.
  bool is_resolver(const QuerySubject& subject) const;
  // Calls `on_done` once, with the result or at `deadline`, from `advance_time`.
  void resolve_questions(ResolveOperation operation, TimePoint deadline, Completion on_done);
  // Tells whether processes are being read whose files may be added.
  void set_files_expected(bool are_files_expected) { are_files_expected_ = are_files_expected; }
  // Also due after each other call, and after the end of a job.
  void advance_time();
  TimePoint get_wakeup() const;

 private:
  using FilePointer = std::shared_ptr<QueryableFile>;

  // Tries files of one path. Belongs to the worker thread while it runs.
  struct Job {
    std::vector<std::string> questions;
    std::vector<FilePointer> files;  // At the end, only the one with the best answers.
    QueryAnswers answers;
  };

  struct SubjectState {
    FilePointer file;            // Has given the best answers. Null while a job has it.
    bool is_file_used = false;   // Only then does it hold descriptors and tables.
    FilePointer preferred_file;  // Unused. It has a debug file.
    // Unused files of the latest processes that asked, newest first. One replaces `file` if its answers are
    // better: a process may have exited, have lost its file, or be in a container without the debug file.
    std::list<FilePointer> unused_files;
    std::vector<std::string> running_paths;  // Of the jobs. All but the last have stalled.
    std::shared_ptr<QueryProgress> progress = std::make_shared<QueryProgress>();
    uint64_t progress_count = 0;
    TimePoint progress_time;
    uint64_t last_use = 0;

    // The current batch.
    std::vector<std::string> questions;
    std::optional<QueryAnswers> answers;  // The best so far.
    size_t job_count = 0;
  };

  struct WaitingOperation {
    ResolveOperation operation;
    TimePoint deadline;
    Completion on_done;
  };

  // Returns nothing while `waiting` must wait.
  std::optional<Result<ResolveState>> advance_operation(const WaitingOperation& waiting);
  // Starts a job if one is needed, and returns whether the answers are final.
  bool advance_batch(const WaitingOperation& waiting, SubjectState& subject);
  // Returns false if no file is left to try.
  bool start_job(const ResolveOperation& operation, SubjectState& subject);
  static void run_job(Job& job, QueryParameters parameters);
  void finish_job(SubjectState& subject, Job& job);
  // The front end may choose the resolver of another topic before that node has asked about this one.
  void add_file_of_other_topic(const QuerySubject& subject);
  void evict_subject();
  // An open descriptor would keep the disk space of a deleted executable.
  void close_files_of_exited_processes();
  void close_file(FilePointer file);

  Environment& environment_;
  std::function<void()> on_worker_done_;
  bool are_files_expected_ = false;
  std::map<QuerySubject, SubjectState> subjects_;
  std::list<WaitingOperation> waiting_operations_;
  uint64_t use_count_ = 0;
  TimePoint exit_check_time_ = kNever;
};

}  // namespace tgfs
