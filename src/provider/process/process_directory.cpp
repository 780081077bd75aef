#include "provider/process/process_directory.h"

#include "provider/entry/basic_entries.h"
#include "provider/process/capture/inspection.h"

namespace tgfs::process {
namespace {

using unwind::FrameStyle;

enum class FileKind : uint8_t {
  kCommandLine,
  kControl,
  kRegisters,
  kStack,
  kStackSource,
  kStatus,
  kThreadStacks,
  kThreadStacksSource
};
// Indexed by FileKind.
constexpr auto kFileNames =
    std::to_array<std::string_view>({"cmdline", "ctl", "registers", "stack", "stack_source", "status",
                                     "thread_stacks", "thread_stacks_source"});

Attributes get_file_attributes(FileKind kind) {
  return kind == FileKind::kControl ? kWritableFileAttributes : kReadOnlyFileAttributes;
}

class ProcessFile : public Entry {
 public:
  ProcessFile(std::shared_ptr<ProviderState> state, ProcessPointer process, FileKind kind)
      : state_(std::move(state)), process_(std::move(process)), kind_(kind) {}

  Attributes get_attributes() const override { return get_file_attributes(kind_); }
  uint64_t get_ordering_key() const override { return process_->get_key(); }

  Result<Bytes> read(const ByteRange& range, Blocking blocking) override {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    auto content = generate_content();
    if (!content) return forward_error(content);
    return select_range(make_bytes(std::move(*content)), range);
  }

  Status write(const WriteRequest& request, Blocking blocking) override {
    if (kind_ != FileKind::kControl) return Entry::write(request, blocking);
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return state_->controller.apply_command(process_, request.data);
  }

 private:
  Result<std::string> generate_content() {
    switch (kind_) {
      case FileKind::kCommandLine:
        return read_command_line(*process_);
      case FileKind::kRegisters:
        return read_registers(*process_);
      case FileKind::kStack:
        return read_stack(*process_, state_->modules, FrameStyle::kFunction);
      case FileKind::kStackSource:
        return read_stack(*process_, state_->modules, FrameStyle::kSource);
      case FileKind::kStatus:
        return read_status(*process_, state_->node_name, state_->scanner, state_->cpu_usage);
      case FileKind::kThreadStacks:
        return read_thread_stacks(*process_, state_->modules, FrameStyle::kFunction);
      case FileKind::kThreadStacksSource:
        return read_thread_stacks(*process_, state_->modules, FrameStyle::kSource);
      case FileKind::kControl:
        break;
    }
    return std::string();
  }

  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
  FileKind kind_;
};

class ProcessDirectory : public Directory {
 public:
  ProcessDirectory(std::shared_ptr<ProviderState> state, ProcessPointer process)
      : state_(std::move(state)), process_(std::move(process)) {}

  uint64_t get_ordering_key() const override { return process_->get_key(); }

  Result<EntryPointer> find_child(std::string_view name, Blocking /*blocking*/) override {
    for (size_t index = 0; index < kFileNames.size(); ++index) {
      if (kFileNames[index] == name)
        return std::make_shared<ProcessFile>(state_, process_, static_cast<FileKind>(index));
    }
    return make_not_found_error(name);
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking /*blocking*/) override {
    std::vector<DirectoryEntry> entries;
    for (size_t index = 0; index < kFileNames.size(); ++index) {
      entries.push_back({std::string(kFileNames[index]), get_file_attributes(static_cast<FileKind>(index))});
    }
    return entries;
  }

 private:
  std::shared_ptr<ProviderState> state_;
  ProcessPointer process_;
};

}  // namespace

EntryPointer make_process_directory(std::shared_ptr<ProviderState> state, ProcessPointer process) {
  return std::make_shared<ProcessDirectory>(std::move(state), std::move(process));
}

}  // namespace tgfs::process
