#include "provider/symbols/debug_units.h"

#include "provider/symbols/discarded_variables.h"
#include "provider/symbols/entries.h"
#include "provider/symbols/reader_process.h"

namespace tgfs::symbols {

// `_start` is in every stack and has no debug information. A search for it would read every unit.
constexpr uint64_t kEntryFunctionBytes = 64;
constexpr uint64_t kMaxLinkBytes = 8192;

class DebugUnits::Table final : public FileTable {
 public:
  Table(DebugFileSearch& search, Answerer answer_question)
      : entry_address_(search.get_loaded_file().code->get_image().header.e_entry),
        answer_question_(std::move(answer_question)) {
    const ElfFilePointer file = search.find_file_with(".debug_info");
    if (!file) return;
    std::vector<std::unique_ptr<SectionReader>> readers;
    add_file(file, readers);
    // dwz has moved the entries that several files share. The link is a path and a build ID.
    const std::string link = read_section(file, ".gnu_debugaltlink", kMaxLinkBytes);
    if (const size_t end = link.find('\0'); end != std::string::npos && end + 1 < link.size()) {
      if (const auto shared = search.find_supplementary_file(
              *file, link.substr(0, end), format_build_id(&link[end + 1], link.size() - end - 1)))
        add_file(shared, readers);
    }
    std::vector<const FileDescriptor*> descriptors;
    for (const DebugFile& debug_file : files_) descriptors.push_back(&debug_file.file->get_descriptor());
    process_.emplace(std::move(readers), std::bind_front(&Table::open_units, this), std::move(descriptors));
  }

  bool has_debug_file() const { return process_.has_value(); }

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    std::vector<FileAnswer> answers;
    if (!process_) {
      DebugUnits no_units({}, entry_address_);
      for (const std::string& question : questions) answers.push_back({answer_question_(no_units, question)});
    } else if (const auto texts = process_->answer_questions(questions)) {
      for (std::string_view text : *texts) {
        if (auto link = take_value<std::string>(text); !link.empty()) missing_link = std::move(link);
        answers.push_back({std::string(text)});
      }
    } else {
      files_.front().file->invalidate();
    }
    return answers;
  }

 private:
  struct DebugFile {
    ElfFilePointer file;
    std::vector<std::string> section_names;
  };

  void add_file(const ElfFilePointer& file, std::vector<std::unique_ptr<SectionReader>>& readers) {
    files_.push_back({file});
    for (const Section& section : file->get_sections()) {
      const bool is_needed = section.name.starts_with(".debug_") || is_symbol_section(section);
      auto reader = is_needed ? open_section(file, section) : nullptr;
      if (!reader) continue;
      readers.push_back(std::move(reader));
      files_.back().section_names.push_back(section.name);
    }
  }

  ReaderProcess::Answerer open_units(std::span<const std::span<char>> arrays) {
    std::vector<std::unique_ptr<DwarfFile>> files;
    auto array = arrays.begin();
    for (const auto& [file, section_names] : files_) {
      SectionContents contents;
      for (const std::string& name : section_names) contents.try_emplace(name, *array++);
      files.push_back(std::make_unique<DwarfFile>(*file, std::move(contents)));
    }
    return [this, units = std::make_shared<DebugUnits>(std::move(files), entry_address_)](
               std::string_view question) {
      const std::string answer = answer_question_(*units, question);
      return encode_value(get_missing_split_link()) + answer;
    };
  }

  uint64_t entry_address_;
  Answerer answer_question_;
  std::vector<DebugFile> files_;
  std::optional<ReaderProcess> process_;
};

LoadedTable DebugUnits::load_table(DebugFileSearch& search, Answerer answer_question) {
  auto table = std::make_unique<Table>(search, std::move(answer_question));
  return {table->has_debug_file() && !search.get_missing_link() ? AnswerQuality::kFull
                                                                : search.get_quality_without_debug_file(),
          std::move(table)};
}

DebugUnits::DebugUnits(std::vector<std::unique_ptr<DwarfFile>> files, uint64_t entry_address)
    : entry_address_(entry_address), files_(std::move(files)) {
  if (get_handle() == nullptr) return;
  if (files_.size() > 1) dwarf_setalt(get_handle(), files_[1]->get_handle());
  units_.emplace(*files_.front());
}

const LineRows& DebugUnits::get_line_rows(Dwarf_Die unit) {
  return line_rows_.try_emplace(unit.cu, files_.front()->find_section(".debug_line"), unit).first->second;
}

std::optional<Dwarf_Die> DebugUnits::find_unit(uint64_t address) {
  if (!units_) return std::nullopt;
  return address - entry_address_ < kEntryFunctionBytes ? units_->find_indexed_unit(address)
                                                        : units_->find_unit(address);
}

}  // namespace tgfs::symbols
