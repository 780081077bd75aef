// The questions that nodes ask about executables and libraries, and the tables from which a resolver answers.
//
// To add a kind of question, add a Topic, a FileTable for it, and its case in `load_table`.
#pragma once

#include "provider/symbols/debug_file.h"

namespace tgfs::symbols {

enum class Topic : uint8_t { kFunctionName, kSourceLines, kFrameRules, kFrameVariables, kGlobalVariable };

// What a resolver has loaded from a file for one topic. Not thread-safe.
class FileTable {
 public:
  virtual ~FileTable() = default;

  // Returns one answer for each question. A malformed question has the answer of an unknown address.
  virtual std::vector<std::string> answer_questions(std::span<const std::string> questions) = 0;
};

struct LoadedTable {
  AnswerQuality quality = AnswerQuality::kNone;
  std::unique_ptr<FileTable> table;  // Null with kNone.
};

// As QueryContext::find_answer, about a file of this node's processes.
std::optional<Bytes> find_answer(QueryContext& queries, const unwind::LoadedFilePointer& file, Topic topic,
                                 std::string_view question);

}  // namespace tgfs::symbols
