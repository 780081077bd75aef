// The messages that carry questions about files (provider/entry/file_query.h) up the tree, and answers down.
//
// A question travels against a Request, on the links that await the reply. So it takes the detours of that
// request around failed relays, and a daemon forgets it when the request ends.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/sets/member_table.h"
#include "base/sets/range_set.h"
#include "provider/entry/file_query.h"

namespace tgfs {

// The front end compares the answers of this many nodes before it accepts that a file has no debug file.
inline constexpr size_t kComparedResolverCount = 4;

// A sender splits the answers at this size, which a message exceeds by less than one answer.
inline constexpr size_t kMaxAnswerBatchBytes = size_t{4} << 20;

struct SubjectQuestions {
  QuerySubject subject;
  RangeSet holders;  // Nodes that can be asked about the file.
  std::vector<std::string> questions;

  TGFS_FIELDS(subject, holders, questions)
};

// `node` has a debug file that the resolver of a final answer lacked.
struct DebugFileReport {
  QuerySubject subject;
  NodeId node = kNoNode;
  uint64_t answer_version = 0;  // Of the answer. See SessionState.

  TGFS_FIELDS(subject, node, answer_version)
};

// A child to a parent.
struct QueryRequest {
  uint64_t gather = 0;  // Of the parent's Request.
  std::vector<SubjectQuestions> subjects;
  std::vector<DebugFileReport> debug_files;

  TGFS_FIELDS(gather, subjects, debug_files)
};

enum class AnswerStatus : uint8_t {
  kFinal,        // The only one that is cached, and that leaves a read decided.
  kWithoutFile,  // See AnswerQuality.
  kProvisional,  // See QueryAnswers.
  kUnavailable,  // No node can answer.
  kTimedOut      // Every resolver has been stalled for longer than the operation's timeout.
};

struct QueryAnswer {
  Digest key;
  AnswerStatus status = AnswerStatus::kFinal;
  std::string_view bytes;

  TGFS_FIELDS(key, status, bytes)
};

// A parent to a child. Applies only to the reads of `gather`, whose nodes thus all get an answer or all lack
// it.
struct QueryReply {
  uint64_t gather = 0;
  uint64_t answer_version = 0;  // See SessionState.
  std::vector<QueryAnswer> answers;

  TGFS_FIELDS(gather, answer_version, answers)
};

// The operation that the front end sends to a resolver. State: ResolveState. The resolver replies at the
// deadline at the latest and keeps working, and the front end repeats the operation until the state has a
// result.
struct ResolveOperation {
  QuerySubject subject;
  std::vector<std::string> questions;
  Duration download_timeout{};

  TGFS_FIELDS(subject, questions, download_timeout)
};

struct ResolveState {
  uint64_t read_byte_count = 0;  // For these questions.
  uint64_t wait_count = 0;
  bool has_result = false;
  bool is_provisional = false;
  AnswerQuality quality = AnswerQuality::kNone;
  std::vector<std::optional<FileAnswer>> answers;  // To the first questions.

  TGFS_FIELDS(read_byte_count, wait_count, has_result, is_provisional, quality, answers)
};

}  // namespace tgfs
