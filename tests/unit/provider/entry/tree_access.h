// Uses a tree as a node server does: first without blocking, then with.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "provider/entry/entry.h"

namespace tgfs {

template <typename Call>
auto call_with_retry(Call call) {
  auto result = call(Blocking::kForbidden);
  return !result && result.error().code == EWOULDBLOCK ? call(Blocking::kAllowed) : result;
}

template <typename Value>
std::string get_outcome(const Result<Value>& result) {
  return std::string(result ? "ok" : get_error_name(result.error().code));
}

inline Result<EntryPointer> open_path(const EntryPointer& root, const std::filesystem::path& path,
                                      bool should_create = false) {
  if (path.empty()) return root;
  return open_path(root, path.parent_path()).and_then([&](const EntryPointer& parent) {
    const std::string name = path.filename();
    return call_with_retry([&](Blocking blocking) {
      return should_create ? parent->prepare_child(name, blocking) : parent->find_child(name, blocking);
    });
  });
}

// Returns the content, or the name of the error.
inline std::string read_path(const EntryPointer& root, const std::string& path, const ByteRange& range = {}) {
  const Result<Bytes> content = open_path(root, path).and_then([&](const EntryPointer& file) {
    return call_with_retry([&](Blocking blocking) { return file->read(range, blocking); });
  });
  return content ? std::string(content->view) : get_outcome(content);
}

// Returns "ok", or the name of the error.
inline std::string write_path(const EntryPointer& root, const std::string& path,
                              const WriteRequest& request) {
  return get_outcome(open_path(root, path, /*should_create=*/true).and_then([&](const EntryPointer& file) {
    return call_with_retry([&](Blocking blocking) { return file->write(request, blocking); });
  }));
}

// Returns the names, separated by spaces and with `/` after each directory, or the name of the error.
inline std::string list_path(const EntryPointer& root, const std::string& path) {
  const auto entries = open_path(root, path).and_then([](const EntryPointer& directory) {
    return directory->list_children(Blocking::kAllowed);
  });
  if (!entries) return get_outcome(entries);
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : *entries)
    names.push_back(entry.name + (entry.attributes.type == FileType::kDirectory ? "/" : ""));
  return fmt::format("{}", fmt::join(names, " "));
}

}  // namespace tgfs
