#include "vfs/socket/payload_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <span>

#include "base/common/parallel.h"

namespace tgfs {
namespace {

using client_protocol::kSlotBytes;

constexpr uint64_t kMinSharedBytes = uint64_t{256} << 10;
constexpr uint64_t kSliceBytes = uint64_t{128} << 10;
constexpr Duration kMaxIdleDuration = std::chrono::seconds(2);

// Neither process can then make the other's accesses fail.
FileDescriptor create_sealed_file() {
  FileDescriptor file(::memfd_create("tgfs-results", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (file && (::ftruncate(file.get(), client_protocol::kSlotCount * kSlotBytes) != 0 ||
               ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0))
    file.reset();
  return file;
}

}  // namespace

PayloadArena::PayloadArena(EventLoop& loop, std::shared_ptr<MemoryBudget> budget)
    : budget_(std::move(budget)), idle_timer_(loop.create_timer([this] { free_idle_slots(); })) {}

bool PayloadArena::prepare_slot(size_t index, uint64_t size) {
  if (!file_) {
    file_ = create_sealed_file();
    client_file_.reset(::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0));
    if (!client_file_) file_.reset();
  }
  Slot& slot = slots_.at(index);
  if (!slot.memory) slot.memory = std::make_shared<MemoryReservation>(budget_, MemoryUse::kFileContent);
  // Results that have no other way keep half of the budget.
  if (!file_ ||
      (size > slot.memory->size() &&
       (budget_->get_used_bytes() + size > budget_->get_limit_bytes() / 2 || !slot.memory->resize(size))))
    return false;
  if (slot.data) return true;
  void* const data = ::mmap(nullptr, kSlotBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(),
                            static_cast<off_t>(index * kSlotBytes));
  if (data == MAP_FAILED) return false;
  slot.data = {static_cast<char*>(data), [](char* address) { ::munmap(address, kSlotBytes); }};
  return true;
}

std::optional<size_t> PayloadArena::store_content(const ChunkedContent& content) {
  if (content.size() < kMinSharedBytes || content.size() > kSlotBytes) return std::nullopt;
  for (size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_.at(index);
    if (!content.has_key(slot.content)) continue;
    ++slot.use_count;
    return index;
  }
  const size_t index = std::ranges::find(slots_, 0, &Slot::use_count) - slots_.begin();
  if (index == slots_.size() || !prepare_slot(index, content.size())) return std::nullopt;
  Slot& slot = slots_.at(index);
  slot.use_count = 1;
  slot.content = content.get_key();
  run_in_parallel((content.size() + kSliceBytes - 1) / kSliceBytes, [&](size_t slice) {
    content.get_range(slice * kSliceBytes, kSliceBytes).copy_bytes(slot.data.get() + slice * kSliceBytes);
  });
  return index;
}

void PayloadArena::release_slot(size_t index) {
  if (index >= slots_.size() || slots_.at(index).use_count == 0) return;
  --slots_.at(index).use_count;
  if (index > 0) idle_timer_->set_expiry(Clock::now() + kMaxIdleDuration);
}

// The first slot stays, for the single reader who returns after minutes.
void PayloadArena::free_idle_slots() {
  for (Slot& slot : std::span(slots_).subspan(1)) {
    if (slot.use_count > 0) continue;
    if (slot.data) ::madvise(slot.data.get(), kSlotBytes, MADV_REMOVE);
    slot = {};
  }
}

}  // namespace tgfs
