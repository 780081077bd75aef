#include "provider/symbols/file_table.h"

#include <algorithm>
#include <thread>

#include "provider/symbols/code_locations.h"
#include "provider/symbols/jit_descriptor.h"
#include "provider/symbols/line_table.h"
#include "provider/symbols/name_table.h"
#include "provider/symbols/rule_table.h"
#include "provider/symbols/symbol_search.h"
#include "provider/symbols/variable_tables.h"

namespace tgfs::symbols {
namespace {

// On a saturated host, the concurrent reads of many ranks can briefly hold every descriptor.
constexpr int kMaxLoadCount = 50;
constexpr Duration kLoadRetryDelay = std::chrono::milliseconds(20);

LoadedTable load_table(DebugFileSearch& search, const QueryParameters& parameters) {
  switch (static_cast<Topic>(parameters.topic)) {
    case Topic::kFunctionName:
      return load_name_table(search, parameters.min_quality);
    case Topic::kFileName:
      return {AnswerQuality::kFull,
              std::make_unique<ConstantTable>(std::string(search.get_loaded_file().get_name()))};
    case Topic::kSourceLines:
      return load_line_table(search);
    case Topic::kJitDescriptor:
      return load_jit_descriptor_table(search);
    case Topic::kExternalVariable:
      return load_external_variable_table(search);
    case Topic::kFunctionAddresses:
      return load_function_address_table(search);
    case Topic::kLineAddresses:
      return load_line_address_table(search);
    case Topic::kFrameRules:
      return load_rule_table(search);
    case Topic::kFrameVariables:
      return load_frame_variable_table(search);
    case Topic::kGlobalVariable:
      return load_global_variable_table(search);
  }
  return {};
}

// Serves one topic. Each answer starts with an encoded string: the DebugLink of a missing debug file that
// could change the answer, or else an empty one.
class TableFile final : public QueryableFile {
 public:
  explicit TableFile(unwind::LoadedFilePointer file) : file_(std::move(file)) {}

  std::string_view get_path() const override { return file_->path; }
  std::shared_ptr<QueryableFile> make_copy() const override { return std::make_shared<TableFile>(file_); }

  QueryAnswers answer_questions(std::span<const std::string> questions,
                                const QueryParameters& parameters) override {
    QueryAnswers result;
    for (int load_count = 1; !loaded_.table; ++load_count) {
      DebugFileSearch search(*file_, parameters);
      loaded_ = load_table(search, parameters);
      if (search.has_lacked_descriptors() && load_count < kMaxLoadCount) {
        loaded_ = {};
        ++parameters.progress->wait_count;
        std::this_thread::sleep_for(kLoadRetryDelay);
        continue;
      }
      opened_files_ = search.get_opened_files();
      if (search.get_missing_link() && loaded_.quality == AnswerQuality::kWithoutDebugFile)
        loaded_.table->missing_link = encode_value(*search.get_missing_link());
      result.is_provisional = search.is_download_pending();
      break;
    }
    if (loaded_.table) result.answers = loaded_.table->answer_questions(questions);
    for (FileAnswer& answer : result.answers)
      answer.bytes.insert(0, encode_value(answer.is_exact ? std::string() : loaded_.table->missing_link));
    // A file that was rewritten in place has given the names of another program.
    const bool is_intact = std::ranges::all_of(opened_files_, &ElfFile::is_intact);
    result.quality = loaded_.table && !loaded_.table->missing_link.empty() ? AnswerQuality::kWithoutDebugFile
                                                                           : loaded_.quality;
    if (!is_intact || result.is_provisional || loaded_.quality <= AnswerQuality::kWithoutFile) {
      loaded_ = {};
      opened_files_.clear();
    }
    return is_intact ? result : QueryAnswers();
  }

  Result<bool> has_debug_file(std::string_view debug_link, bool may_download) const override {
    return decode_value<DebugLink>(debug_link).and_then([&](const DebugLink& link) {
      return DebugFileSearch::has_debug_file(*file_, link, may_download);
    });
  }

  bool has_process() const override {
    std::error_code error;
    return !std::filesystem::read_symlink(file_->get_root_path(), error).empty();
  }

 private:
  unwind::LoadedFilePointer file_;
  LoadedTable loaded_;
  std::vector<ElfFilePointer> opened_files_;
};

}  // namespace

std::optional<Bytes> find_answer(QueryContext& queries, const unwind::LoadedFilePointer& file, Topic topic,
                                 std::string_view question, uint64_t variant, bool is_optional) {
  Digest identity = topic == Topic::kFileName ? Digest() : file->code->get_identity();
  identity.low ^= variant;
  const QuerySubject subject{identity, static_cast<uint8_t>(topic)};
  const auto open_file = [&file] { return std::make_shared<TableFile>(file); };
  std::optional<Bytes> answer = queries.find_answer(subject, question, open_file, is_optional);
  if (!answer) return answer;
  const auto missing_link = take_value<std::string_view>(answer->view);
  if (!missing_link.empty()) queries.require_no_debug_file(subject, file->location, missing_link, open_file);
  return answer;
}

}  // namespace tgfs::symbols
