#include "provider/entry/entry.h"

#include <algorithm>

namespace tgfs {

Result<EntryPointer> Entry::find_child(std::string_view name, Blocking /*blocking*/) {
  return make_error(ENOTDIR, "the parent of '{:.255}' is not a directory", name);
}

Result<EntryPointer> Entry::prepare_child(std::string_view name, Blocking blocking) {
  return find_child(name, blocking);
}

Result<EntryPointer> Entry::prepare_name(std::string_view name, bool is_last, Blocking blocking) {
  if (is_last) return make_error(EPERM, "'{:.255}' is not in an exported directory", name);
  return find_child(name, blocking);
}

Result<std::vector<DirectoryEntry>> Entry::list_children(Blocking /*blocking*/) {
  return make_error(ENOTDIR, "not a directory");
}

Result<Bytes> Entry::read(const ByteRange& /*range*/, Blocking /*blocking*/) {
  if (get_attributes().type == FileType::kDirectory) return make_error(EISDIR, "is a directory");
  return make_error(EACCES, "the file is not readable");
}

Status Entry::read_parts(const ByteRange& range, Blocking blocking, const PartVisitor& visit) {
  return read(range, blocking)
      .and_then([&visit](const Bytes& content) { return visit(content.view, content.view.size()); })
      .map([](bool /*needs_more*/) {});
}

Status Entry::write(const WriteRequest& /*request*/, Blocking /*blocking*/) {
  return make_error(EACCES, "the file is not writable");
}

Bytes select_range(Bytes content, const ByteRange& range) {
  const uint64_t size = content.view.size();
  uint64_t offset = range.is_tail ? size - std::min(size, range.length) : std::min(size, range.offset);
  if (range.is_line_aligned && offset < size) offset = content.view.substr(0, offset).rfind('\n') + 1;
  content.view = content.view.substr(offset, range.is_tail ? size : range.length);
  return content;
}

}  // namespace tgfs
