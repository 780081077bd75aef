#include "provider/exports/log_directory.h"

#include <fnmatch.h>

#include <array>

#include "base/common/file_descriptor.h"
#include "provider/entry/basic_entries.h"
#include "provider/entry/composition.h"
#include "provider/exports/exported_entries.h"

namespace tgfs {
namespace {

class LogDirectory final : public Entry {
 public:
  LogDirectory(EntryPointer files, std::string path) : files_(std::move(files)), path_(std::move(path)) {}

  Attributes get_attributes() const override { return files_->get_attributes(); }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (blocking == Blocking::kForbidden)
      return make_error(EWOULDBLOCK, "the lookup of a log reads the file");
    Result<EntryPointer> child = files_->find_child(name, blocking);
    if (child && !is_log_file(name)) return make_not_found_error(name);
    return child;
  }

  Result<std::vector<DirectoryEntry>> list_children(Blocking blocking) override {
    if (blocking == Blocking::kForbidden)
      return make_error(EWOULDBLOCK, "the listing of logs reads the files");
    auto listing = files_->list_children(blocking);
    if (listing)
      std::erase_if(*listing, [&](const DirectoryEntry& entry) { return !is_log_file(entry.name); });
    return listing;
  }

 private:
  // A daemon can have any name, so its log is recognized by the format of a line.
  bool is_log_file(std::string_view name) const {
    if (!name.ends_with(".log") && !name.ends_with(".log.1")) return false;
    const std::string path = fmt::format("{}/{}", path_, name);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    std::array<char, 4096> text{};
    const ssize_t size = pread(file.get(), text.data(), text.size() - 1, 0);
    if (size <= 0) return size == 0;
    return name.starts_with("srun-up") || name.starts_with("srun-down") ||
           fnmatch("*-??T??:??:??.???Z *\\[*[0-9]]: *", text.data(), 0) == 0;
  }

  EntryPointer files_;
  std::string path_;
};

}  // namespace

EntryPointer make_logs_directory(const std::string& node_name, const std::string& path) {
  if (path.empty()) return make_fixed_directory({});
  const EntryPointer exports =
      make_exports_directory(node_name, std::array{Export{"logs", path}}, make_regular_file);
  return std::make_shared<LogDirectory>(select_subtree(exports, {"logs"}), path);
}

}  // namespace tgfs
