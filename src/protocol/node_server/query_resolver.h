// Answers the front end's questions about the files that this node has itself asked about.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/common/environment.h"
#include "protocol/overlay/query_messages.h"

namespace tgfs {

// Each subject occupies at most one worker thread, so a hung file delays only the questions about it.
class QueryResolver {
 public:
  using Completion = std::function<void(Result<ResolveState>)>;

  // `on_worker_done` runs after the resolver has handled the end of a call on a worker thread.
  QueryResolver(Environment& environment, std::function<void()> on_worker_done)
      : environment_(environment), on_worker_done_(std::move(on_worker_done)) {}

  void add_file(const QuerySubject& subject, std::shared_ptr<QueryableFile> file);
  // Calls `on_done` once, with the result or at `deadline`, from `advance_time`.
  void resolve_questions(ResolveOperation operation, TimePoint deadline, Completion on_done);
  // Tells whether processes are being read whose files may be added.
  void set_files_expected(bool are_files_expected) { are_files_expected_ = are_files_expected; }
  // Also due after each other call, and after the end of a job.
  void advance_time();
  TimePoint get_wakeup() const;

 private:
  using FilePointer = std::shared_ptr<QueryableFile>;

  // Belongs to the worker thread while it runs.
  struct Job {
    std::vector<std::string> questions;
    FilePointer file;
    std::deque<FilePointer> alternative_files;
    ResolveState result;
  };

  struct SubjectState {
    FilePointer file;  // Has given the best answers. Null before the first job and during a job.
    // Unused files of the latest processes that asked, newest first. One replaces `file` if its answers are
    // better: a process may have exited, have lost its file, or be in a container without the debug file.
    std::deque<FilePointer> alternative_files;
    std::shared_ptr<QueryProgress> progress = std::make_shared<QueryProgress>();
    bool is_running = false;
    std::shared_ptr<Job> finished_job;  // Until the front end collects its result.
    uint64_t last_use = 0;
  };

  struct WaitingOperation {
    ResolveOperation operation;
    TimePoint deadline;
    Completion on_done;
  };

  static void run_job(Job& job, QueryParameters parameters);
  void start_job(const ResolveOperation& operation, SubjectState& subject);
  // Returns nothing while `waiting` must wait.
  std::optional<Result<ResolveState>> advance_operation(const WaitingOperation& waiting);
  void evict_subject();

  Environment& environment_;
  std::function<void()> on_worker_done_;
  bool are_files_expected_ = false;
  std::map<QuerySubject, SubjectState> subjects_;
  std::list<WaitingOperation> waiting_operations_;
  uint64_t use_count_ = 0;
};

}  // namespace tgfs
