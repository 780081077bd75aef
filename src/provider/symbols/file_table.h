// The questions that nodes ask about executables and libraries, and the tables from which a resolver answers.
//
// To add a kind of question, add a Topic, a FileTable for it, and its case in `load_table`.
#pragma once

#include "provider/symbols/debug_file.h"

namespace tgfs::symbols {

enum class Topic : uint8_t {
  kFunctionName,
  kSourceLines,
  kFrameRules,
  kFrameVariables,
  kGlobalVariable,
  kJitDescriptor,
  kExternalVariable,
  kFileName,
  kFunctionAddresses,
  kLineAddresses
};

// What a resolver has loaded from a file for one topic. Not thread-safe.
class FileTable {
 public:
  virtual ~FileTable() = default;

  // Returns one answer for each question. A malformed question has the answer of an unknown address.
  virtual std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) = 0;

  // The encoded DebugLink of a missing file that could change the last answers, or an empty string.
  std::string missing_link;
};

class ConstantTable final : public FileTable {
 public:
  explicit ConstantTable(std::string answer) : answer_(std::move(answer)) {}

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    return {questions.size(), {answer_}};
  }

 private:
  std::string answer_;
};

struct LoadedTable {
  AnswerQuality quality = AnswerQuality::kNone;
  std::unique_ptr<FileTable> table;  // Null with kNone.
};

// Removes an encoded value from the start of `bytes`. A malformed one gives the default value.
template <typename Value>
Value take_value(std::string_view& bytes) {
  const auto read_value = [&bytes]() -> Result<Value> {
    ByteReader reader(bytes);
    Value value{};
    reader.read(value);
    bytes.remove_prefix(bytes.size() - reader.get_remaining_size());
    return value;
  };
  return catch_decode_error(read_value).value_or(Value());
}

// As QueryContext::find_answer, about a file of this node's processes. Only a node that asks with the same
// `variant` answers. For kFileName, that alone is the subject.
std::optional<Bytes> find_answer(QueryContext& queries, const unwind::LoadedFilePointer& file, Topic topic,
                                 std::string_view question, uint64_t variant = 0, bool is_optional = false);

}  // namespace tgfs::symbols
