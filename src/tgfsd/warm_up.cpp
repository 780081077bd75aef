#include "tgfsd/warm_up.h"

#include <array>

#include "base/selectors/path.h"
#include "filter/factory.h"
#include "protocol/node_server/expansion.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

[[gnu::noinline]] void touch_stack() {
  constexpr size_t kMinPageBytes = 4096;
  constexpr size_t kReadStackBytes = 20 << 10;
  std::array<volatile char, kReadStackBytes> bytes;
  for (size_t offset = 0; offset < bytes.size(); offset += kMinPageBytes) bytes[offset] = 0;
}

}  // namespace

void warm_up_read_path() {
  touch_stack();
  const Path path = parse_path("jobs/job/@all:filter=classes/stack").value();
  std::ignore = expand_path({"node", make_fixed_directory({}), std::make_shared<MemoryBudget>()}, path, {},
                            Blocking::kForbidden);
  std::vector<NameRun> names;
  append_name(names, "0");
  ClaimBuilder claims;
  claims.add_member({}, 0);
  const std::shared_ptr<Filter> filter = FilterFactory().get_filter(path.options.filter).value();
  std::array<Result<Bytes>, 1> members{make_bytes("main\n")};
  std::vector<RetainedContent> retained;
  std::ignore = filter->map_members(0, members, retained);
}

}  // namespace tgfs
