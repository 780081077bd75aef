#include "provider/symbols/rule_table.h"

#include <dwarf.h>

#include <algorithm>
#include <cstring>

#include "provider/symbols/dwarf_file.h"
#include "provider/symbols/encoded_expression.h"
#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {
namespace {

using unwind::FrameRules;

// A question is about all rules in one aligned block of code. A running thread is at a new address in each
// capture, but soon in no new block.
constexpr uint64_t kBlockBytes = 2048;
constexpr uint64_t kMaxDebugFrameBytes = uint64_t{256} << 20;
// `.eh_frame_hdr` without entries.
constexpr uint64_t kEmptySearchTableBytes = 12;

// The rules of the addresses from `start` up to `end`.
struct Row {
  uint64_t start = 0;
  uint64_t end = 0;
  FrameRules rules;

  void encode(ByteWriter& writer) const {
    writer.write(start, end, rules.function_start, rules.function_end, rules.is_outermost,
                 rules.is_signal_frame, EncodedExpression{rules.frame_address}, rules.saved_registers.size());
    for (const auto& [number, location] : rules.saved_registers)
      writer.write(number, EncodedExpression{location});
  }
  void decode(ByteReader& reader) {
    EncodedExpression expression;
    reader.read(start, end, rules.function_start, rules.function_end, rules.is_outermost,
                rules.is_signal_frame, expression);
    rules.row_end = end;
    rules.frame_address = expression.operations;
    rules.saved_registers.resize(reader.read_count());
    for (auto& [number, location] : rules.saved_registers) {
      reader.read(number, expression);
      location = expression.operations;
    }
  }
};

struct Function {
  uint64_t start;
  uint64_t end;
  Dwarf_CFI* frame_information;
};

// Reads the address range with which an FDE starts. libdw does not show it.
template <typename Number>
Function read_function(const Dwarf_FDE& entry, uint64_t base_address, Dwarf_CFI* frame_information) {
  std::array<Number, 2> numbers{};
  if (static_cast<size_t>(entry.end - entry.start) >= sizeof numbers)
    std::memcpy(numbers.data(), entry.start, sizeof numbers);
  return {base_address + numbers[0], base_address + numbers[0] + numbers[1], frame_information};
}

class RuleTable final : public FileTable {
 public:
  explicit RuleTable(DebugFileSearch& search) : file_(search.get_file()) {
    const Section* exception_frames = file_ ? file_->find_section(".eh_frame") : nullptr;
    const Section* search_table = file_ ? file_->find_section(".eh_frame_hdr") : nullptr;
    if (exception_frames != nullptr &&
        (search_table == nullptr || search_table->header.sh_size <= kEmptySearchTableBytes)) {
      exception_frames_.reset(dwarf_getcfi_elf(file_->get_handle()));
      const size_t index = exception_frames - file_->get_sections().data();
      add_functions(exception_frames_.get(), elf_getdata(elf_getscn(file_->get_handle(), index), nullptr),
                    exception_frames);
    }
    if (const ElfFilePointer debug_file = search.find_file_with(".debug_frame")) {
      debug_frames_ = read_section(debug_file, ".debug_frame", kMaxDebugFrameBytes);
      dwarf_.emplace(*debug_file, SectionContents{{".debug_frame", debug_frames_}});
      Elf_Data data{.d_buf = debug_frames_.data(), .d_size = debug_frames_.size()};
      add_functions(dwarf_getcfi(dwarf_->get_handle()), &data, nullptr);
    }
  }

  std::vector<FileAnswer> answer_questions(std::span<const std::string> questions) override {
    std::vector<FileAnswer> answers;
    for (const std::string& question : questions) {
      const uint64_t start = decode_value<uint64_t>(question).value_or(0);
      std::vector<Row> rows;
      for (const Function& function : functions_) append_rows(function, start, start + kBlockBytes, rows);
      answers.push_back({encode_value(rows)});
    }
    return answers;
  }

 private:
  // `exception_frames` is null for `.debug_frame`.
  void add_functions(Dwarf_CFI* frame_information, Elf_Data* data, const Section* exception_frames) {
    if (frame_information == nullptr || data == nullptr) return;
    const std::array<unsigned char, EI_NIDENT> identification = {ELFMAG0, ELFMAG1,    ELFMAG2,
                                                                 ELFMAG3, ELFCLASS64, ELFDATA2LSB};
    std::map<Dwarf_Off, uint8_t> encodings;  // Of addresses, by CIE.
    Dwarf_CFI_Entry entry;
    for (Dwarf_Off offset = 0, next = 0;
         dwarf_next_cfi(identification.data(), data, exception_frames != nullptr, offset, &next, &entry) == 0;
         offset = next) {
      if (dwarf_cfi_cie_p(&entry)) {
        // `R` is the last letter that has data.
        const bool has_encoding =
            std::strchr(entry.cie.augmentation, 'R') != nullptr && entry.cie.augmentation_data_size > 0;
        if (has_encoding)
          encodings[offset] = entry.cie.augmentation_data[entry.cie.augmentation_data_size - 1];
        continue;
      }
      const uint8_t encoding = encodings[entry.fde.CIE_pointer];
      const bool is_relative = exception_frames != nullptr && (encoding & DW_EH_PE_pcrel) != 0;
      const uint64_t base_address = is_relative
                                        ? exception_frames->header.sh_addr +
                                              (entry.fde.start - static_cast<const uint8_t*>(data->d_buf))
                                        : 0;
      const Function function = (encoding & (DW_EH_PE_signed - 1)) == DW_EH_PE_udata4
                                    ? read_function<int32_t>(entry.fde, base_address, frame_information)
                                    : read_function<uint64_t>(entry.fde, base_address, frame_information);
      if (function.start != 0) functions_.push_back(function);  // Discarded code is at address 0.
    }
  }

  static void append_rows(const Function& function, uint64_t start, uint64_t end, std::vector<Row>& rows) {
    for (uint64_t address = std::max(start, function.start); address < std::min(end, function.end);
         address = rows.back().end) {
      auto rules = unwind::find_frame_rules(function.frame_information, address);
      if (!rules || rules->row_end <= address) return;
      rules->function_start = function.start;
      rules->function_end = function.end;
      rows.push_back({address, rules->row_end, std::move(*rules)});
    }
  }

  ElfFilePointer file_;
  std::unique_ptr<Dwarf_CFI, decltype(&dwarf_cfi_end)> exception_frames_{nullptr, dwarf_cfi_end};
  std::string debug_frames_;
  std::optional<DwarfFile> dwarf_;
  std::vector<Function> functions_;
};

}  // namespace

// Nearly every file has no such rules, and every stack may ask for them, as in glibc's `clone3`. So a file
// without them is not looked for on further nodes.
LoadedTable load_rule_table(DebugFileSearch& search) {
  auto table = std::make_unique<RuleTable>(search);
  const bool has_file = search.get_quality_without_debug_file() == AnswerQuality::kWithoutDebugFile;
  return {has_file ? AnswerQuality::kFull : AnswerQuality::kWithoutFile, std::move(table)};
}

Result<std::optional<FrameRules>> find_frame_rules(QueryContext& queries,
                                                   const unwind::LoadedFilePointer& file, uint64_t address) {
  const auto answer =
      find_answer(queries, file, Topic::kFrameRules, encode_value(address - address % kBlockBytes));
  // The caller caches "no rules", which must then be final.
  if (!answer || (queries.get_failure() && answer->view == encode_value(std::vector<Row>())))
    return make_error(EAGAIN, "the call frame information of {} has not arrived", file->path);
  return decode_value<std::vector<Row>>(answer->view).map([address](std::vector<Row>&& rows) {
    const auto row = std::ranges::find_if(
        rows, [address](const Row& other) { return other.start <= address && address < other.end; });
    return row == rows.end() ? std::nullopt : std::optional(std::move(row->rules));
  });
}

}  // namespace tgfs::symbols
