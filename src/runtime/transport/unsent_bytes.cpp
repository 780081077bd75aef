#include "runtime/transport/unsent_bytes.h"

#include <algorithm>
#include <deque>

#include "base/common/memory_budget.h"
#include "runtime/transport/tls_stream.h"

namespace tgfs {
namespace {

// The first element stays at least this long, because TLS must be given its pending record again in one
// piece.
constexpr size_t kMinPrefixBytes = kMaxPlaintextBytes;
constexpr size_t kMaxCandidateCount = 16;

// As much as the kernel would buffer for one link without TCP_NOTSENT_LOWAT. If a whole fetch window counted,
// it would take the part of the budget that a large read leaves to other reads.
constexpr size_t kMaxUncountedBytes = size_t{4} << 20;

thread_local size_t total_uncounted_bytes = 0;

struct Copy {
  Copy(std::string_view data, bool is_bulk)
      : text(data),
        uncounted_bytes(is_bulk ? std::min(text.size(), kMaxUncountedBytes - total_uncounted_bytes) : 0) {
    total_uncounted_bytes += uncounted_bytes;
    memory.force_size(text.size() - uncounted_bytes);
  }
  ~Copy() { total_uncounted_bytes -= uncounted_bytes; }

  const std::string text;
  const size_t uncounted_bytes;
  MemoryReservation memory{get_process_budget()};
};

size_t get_common_suffix_size(std::string_view left, std::string_view right) {
  constexpr size_t kBlockBytes = 1024;
  size_t size = 0;
  while (std::min(left.size(), right.size()) >= size + kBlockBytes &&
         left.substr(left.size() - size - kBlockBytes, kBlockBytes) ==
             right.substr(right.size() - size - kBlockBytes, kBlockBytes))
    size += kBlockBytes;
  return size;
}

}  // namespace

void append_unsent_bytes(std::list<Bytes>& queue, std::string_view data, bool is_bulk) {
  thread_local std::deque<std::weak_ptr<const Copy>> candidates;  // Newest first.
  Bytes suffix;
  if (data.size() >= kMinPrefixBytes) {
    std::erase_if(candidates, [](const std::weak_ptr<const Copy>& copy) { return copy.expired(); });
    for (const std::weak_ptr<const Copy>& candidate : candidates) {
      const std::shared_ptr<const Copy> copy = candidate.lock();
      const size_t size = get_common_suffix_size(copy->text, data.substr(kMinPrefixBytes));
      // A link that shares a small part of a copy would keep all of it.
      if (size > std::max({suffix.view.size(), data.size() / 2, copy->text.size() / 2}))
        suffix = {std::string_view(copy->text).substr(copy->text.size() - size), copy};
    }
    data.remove_suffix(suffix.view.size());
  }
  if (!data.empty()) {
    const auto copy = std::make_shared<const Copy>(data, is_bulk);
    queue.push_back({copy->text, copy});
    if (suffix.view.empty() && data.size() >= kMinPrefixBytes) candidates.emplace_front(copy);
    if (candidates.size() > kMaxCandidateCount) candidates.pop_back();
  }
  if (!suffix.view.empty()) queue.push_back(std::move(suffix));
}

}  // namespace tgfs
