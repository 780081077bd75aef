#include "provider/symbols/symbolizer.h"

#include "base/common/text.h"

namespace tgfs::unwind {
namespace {

std::unique_ptr<ElfFile> open_elf_file(const LoadedFile& file) {
  if (const auto descriptor = file.open_file()) return ElfFile::open_path(get_descriptor_path(*descriptor));
  const auto memory = file.open_memory();
  return memory ? ElfFile::copy_from_memory(*memory, file.base_address) : nullptr;
}

std::string format_unnamed_function(const Frame& frame) {
  return fmt::format("[{}+{:#x}]", frame.file->get_name(), frame.function_start.value_or(frame.address));
}

}  // namespace

std::shared_ptr<Module> Symbolizer::find_module(const LoadedFile& file) {
  return modules_.find_or_create(file.code->get_identity(), [&] {
    auto elf_file = open_elf_file(file);
    return elf_file ? std::make_shared<Module>(std::move(elf_file), file.path) : nullptr;
  });
}

Result<std::optional<FrameRules>> Symbolizer::find_rules(const LoadedFilePointer& file, uint64_t address) {
  const auto module = find_module(*file);
  if (!module) return make_error(ENOENT, "cannot open {}", file->path);
  return module->find_rules(address);
}

std::string Symbolizer::format_stack(const Stack& stack, FrameStyle style, std::string_view indent) {
  std::string text;
  const auto append_line = [&](std::string_view line) {
    text.append(indent).append(escape_control_characters(line)).push_back('\n');
  };
  if (!stack.is_complete) append_line("[truncated]");
  for (const Frame& frame : stack.frames) {
    if (!frame.file) {
      append_line(style == FrameStyle::kSource && !frame.source_text.empty() ? frame.source_text
                                                                             : frame.text);
      continue;
    }
    const auto module = find_module(*frame.file);
    std::string name = module ? module->find_function_name(frame.address) : "";
    if (name.empty()) name = format_unnamed_function(frame);
    if (style == FrameStyle::kSource && module) {
      for (const auto& line : module->find_source_frames(frame.address, name)) append_line(line);
    } else {
      append_line(name);
    }
  }
  return text;
}

}  // namespace tgfs::unwind
