// A child process, `tgfs-dwarf`, that answers questions about sections of files. Its crash costs only those
// answers. The daemon reads and decompresses the pages that it accesses. See journal/debug-information.md.
#pragma once

#include <functional>

#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {

// The process starts on demand. It exits when it has been idle, or with this object or the daemon.
class ReaderProcess {
 public:
  using Answerer = std::function<std::string(std::string_view question)>;
  // Runs once in each new process, after fork(2), and so must take no lock of the daemon. It gets the
  // contents of each section.
  using Initializer = std::function<Answerer(std::span<const std::span<char>> contents)>;

  // The process has O_PATH descriptors with the numbers of `files`, which outlive this object, and no other
  // file.
  ReaderProcess(std::vector<std::unique_ptr<SectionReader>> sections, Initializer initialize,
                std::vector<const FileDescriptor*> files = {})
      : sections_(std::move(sections)), initialize_(std::move(initialize)), files_(std::move(files)) {}

  // The answers are valid only if the sections' files are intact afterward.
  Result<std::vector<std::string>> answer_questions(std::span<const std::string> questions);

 private:
  Status start_process();
  [[noreturn]] void run_child(int socket) const noexcept;
  Result<std::vector<std::string>> exchange_messages(std::string_view request);

  std::vector<std::unique_ptr<SectionReader>> sections_;
  Initializer initialize_;
  std::vector<const FileDescriptor*> files_;
  FileDescriptor socket_;
};

}  // namespace tgfs::symbols
