#include "provider/communication/mpich_globals.h"

#include <chrono>
#include <mutex>

#include "base/common/lru_cache.h"

namespace tgfs::communication {
namespace {

// MPICH 4.0 and 5.0 with the device ch4. That of 5.0 is known only for x86-64.
constexpr auto kLayouts = std::to_array<MpichLayout>(
    {{4, 872 + kMutexShift, 272, 8, 16, 16, 136, 28, 36, 64 + kMutexShift, 72 + kMutexShift, 88 + kMutexShift,
      112 + kMutexShift, 784 + kMutexShift, 176},
     {5, 1832, 520, 0, 8, 32784, 128, 32, 40, 12, 20, 24, 40, 32, 256}});
constexpr uint32_t kCommunicatorKind = 1, kRequestKind = 11, kWorldHandle = 0x44000000,
                   kDirectObjectCount = 8;

MpichGlobals search_globals(LibraryMemory& memory, const unwind::LoadedFile& file,
                            const MpichLayout& layout) {
  MpichGlobals globals{&layout};
  memory.visit_data_words(file, [&](uint64_t address, uint64_t word) {
    if (static_cast<uint32_t>(word) == kWorldHandle &&
        memory.probe_word(address + layout.communicator_bytes) % (1ULL << 32) == kWorldHandle + 1)
      globals.world = address - file.load_bias;
    if (static_cast<uint32_t>(word) != kDirectObjectCount) return;
    const uint64_t pool = address - kPoolDirectCount;
    // The size of the pool's objects follows their kind.
    const uint64_t kind_and_size = memory.probe_word(pool + layout.pool_kind);
    if (kind_and_size == (uint64_t{layout.request_bytes} << 32 | kRequestKind))
      globals.request_pools = pool - file.load_bias;
    if (kind_and_size == (uint64_t{layout.communicator_bytes} << 32 | kCommunicatorKind))
      globals.communicator_pool = pool - file.load_bias;
  });
  return globals;
}

}  // namespace

Result<std::shared_ptr<const MpichGlobals>> find_mpich_globals(const MpiLibrary& library) {
  // Blocked threads may outlive static destructors.
  static auto* const cache = new LruCache<Digest, const MpichGlobals>(16);
  const unwind::LoadedFile& file = library.file;
  if (auto cached = cache->find_value(file.code->get_identity())) return cached;
  // The ranks of a node share one search, unless its process blocks it.
  static std::timed_mutex search_mutex;
  // ThreadSanitizer of GCC 12 does not know the call that a steady deadline uses.
  const std::unique_lock lock(search_mutex,
                              std::chrono::system_clock::now() + std::chrono::milliseconds(500));
  if (auto cached = cache->find_value(file.code->get_identity())) return cached;
  LibraryMemory memory(library.memory);
  for (const MpichLayout& layout : kLayouts) {
    MpichGlobals globals = search_globals(memory, file, layout);
    if (globals.communicator_pool == 0) continue;
    if (globals.world == 0) return make_uninitialized_error();
    if (globals.request_pools == 0) continue;
    const uint32_t world_size = memory.read_int(file.load_bias + globals.world + layout.size);
    memory.visit_data_words(file, [&](uint64_t address, uint64_t word) {
      if (word % sizeof(uint64_t) == 0 &&
          static_cast<uint32_t>(memory.probe_word(word + layout.address_count)) == world_size)
        globals.address_table_pointers.push_back(address - file.load_bias);
    });
    auto found = std::make_shared<const MpichGlobals>(std::move(globals));
    cache->store_value(file.code->get_identity(), found);
    return found;
  }
  return make_error(ENOTSUP, "{} is no build of Open MPI or MPICH whose layout is known", file.get_name());
}

}  // namespace tgfs::communication
