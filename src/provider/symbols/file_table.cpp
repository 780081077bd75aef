#include "provider/symbols/file_table.h"

#include <algorithm>

#include "provider/symbols/line_table.h"
#include "provider/symbols/name_table.h"
#include "provider/symbols/rule_table.h"
#include "provider/symbols/variable_tables.h"

namespace tgfs::symbols {
namespace {

LoadedTable load_table(DebugFileSearch& search, const QueryParameters& parameters) {
  switch (static_cast<Topic>(parameters.topic)) {
    case Topic::kFunctionName:
      return load_name_table(search, parameters.min_quality);
    case Topic::kSourceLines:
      return load_line_table(search);
    case Topic::kFrameRules:
      return load_rule_table(search);
    case Topic::kFrameVariables:
      return load_frame_variable_table(search);
    case Topic::kGlobalVariable:
      return load_global_variable_table(search);
  }
  return {};
}

// Serves one topic.
class TableFile final : public QueryableFile {
 public:
  explicit TableFile(unwind::LoadedFilePointer file) : file_(std::move(file)) {}

  std::string_view get_path() const override { return file_->path; }
  std::shared_ptr<QueryableFile> make_copy() const override { return std::make_shared<TableFile>(file_); }

  QueryAnswers answer_questions(std::span<const std::string> questions,
                                const QueryParameters& parameters) override {
    QueryAnswers result;
    if (!loaded_.table) {
      DebugFileSearch search(*file_, parameters);
      loaded_ = load_table(search, parameters);
      opened_files_ = search.get_opened_files();
      result.is_provisional = search.is_download_pending();
    }
    if (loaded_.table) result.answers = loaded_.table->answer_questions(questions);
    // A file that was rewritten in place has given the names of another program.
    const bool is_intact = std::ranges::all_of(opened_files_, &ElfFile::is_intact);
    result.quality = loaded_.quality;
    if (!is_intact || result.is_provisional || !loaded_.table) {
      loaded_ = {};
      opened_files_.clear();
    }
    return is_intact ? result : QueryAnswers();
  }

 private:
  unwind::LoadedFilePointer file_;
  LoadedTable loaded_;
  std::vector<ElfFilePointer> opened_files_;
};

}  // namespace

std::optional<Bytes> find_answer(QueryContext& queries, const unwind::LoadedFilePointer& file, Topic topic,
                                 std::string_view question) {
  return queries.find_answer({file->code->get_identity(), static_cast<uint8_t>(topic)}, question,
                             [&file] { return std::make_shared<TableFile>(file); });
}

}  // namespace tgfs::symbols
