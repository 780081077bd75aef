// The C library's calls on sets of names.
#include "client/c_api.h"
#include "sets/name_set.h"

namespace {

struct OwnedNames : tgfs_names {
  explicit OwnedNames(const std::vector<std::string>& expanded) : tgfs_names{} {
    for (const std::string& name : expanded) bytes.append(name.c_str(), name.size() + 1);
    const char* position = bytes.data();
    for (const std::string& name : expanded)
      pointers.push_back(std::exchange(position, position + name.size() + 1));
    name_count = pointers.size();
    names = pointers.data();
    byte_count = bytes.size();
  }

  std::string bytes;
  std::vector<const char*> pointers;
};

}  // namespace

tgfs_names* tgfs_expand_set(const char* set) {
  return tgfs::run_api_call<tgfs_names*>(nullptr, {set}, [&]() -> tgfs::Result<tgfs_names*> {
    if (*set == '\0') return new OwnedNames(std::vector<std::string>());
    return tgfs::NameSet::parse(set).map(
        [](const tgfs::NameSet& names) { return new OwnedNames(names.expand()); });
  });
}

void tgfs_free_names(tgfs_names* names) { delete static_cast<OwnedNames*>(names); }

char* tgfs_fold_set(const char* const* names, size_t name_count) {
  return tgfs::run_api_call<char*>(nullptr, {}, [&] {
    return tgfs::duplicate_string(tgfs::fold_names(std::vector<std::string>(names, names + name_count)));
  });
}
