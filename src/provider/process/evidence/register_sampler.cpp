#include "provider/process/evidence/register_sampler.h"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <span>

#include "provider/arch/user_registers.h"

namespace tgfs::process {
namespace {

// One iteration can pass the breakpoint several times.
constexpr size_t kMinSampleCount = 8;

struct Record {
  perf_event_header header;
  uint64_t abi;
  std::array<uint64_t, arch::kRegisterCount> registers;
};
constexpr size_t kMaxSampleCount = 4096 / sizeof(Record) - 1;  // The ring never wraps around.
static_assert(kMaxSampleCount >= kMinSampleCount);

size_t get_mapping_size() { return 2 * static_cast<size_t>(getpagesize()); }

}  // namespace

RegisterSampler::RegisterSampler(pid_t thread_id, perf_event_attr breakpoint) {
  breakpoint.size = PERF_ATTR_SIZE_VER3;
  breakpoint.sample_period = 1;
  breakpoint.sample_type = PERF_SAMPLE_REGS_USER;
  breakpoint.sample_regs_user = arch::get_sampled_register_mask();
  event_.reset(
      static_cast<int>(syscall(SYS_perf_event_open, &breakpoint, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  void* mapping = mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE, MAP_SHARED, event_.get(), 0);
  if (mapping == MAP_FAILED) return;
  if (ioctl(event_.get(), PERF_EVENT_IOC_REFRESH, kMaxSampleCount) == 0) {
    ring_ = static_cast<perf_event_mmap_page*>(mapping);
  } else {
    munmap(mapping, get_mapping_size());
  }
}

RegisterSampler::~RegisterSampler() {
  if (ring_ != nullptr) munmap(ring_, get_mapping_size());
}

RegisterChange RegisterSampler::compare_samples() const {
  if (ring_ == nullptr) return RegisterChange::kPossible;
  const uint64_t byte_count = std::atomic_ref(ring_->data_head);
  const std::span records(
      reinterpret_cast<const Record*>(reinterpret_cast<const char*>(ring_) + ring_->data_offset),
      std::min(byte_count / sizeof(Record), kMaxSampleCount));
  for (const Record& record : records) {
    if (record.header.type != PERF_RECORD_SAMPLE || record.header.size != sizeof(Record))
      return RegisterChange::kPossible;
    const auto first = arch::convert_sampled_registers(records.front().registers);
    const auto later = arch::convert_sampled_registers(record.registers);
    if (std::ranges::any_of(arch::kCalleeSavedRegisters,
                            [&](size_t number) { return first[number] != later[number]; }))
      return RegisterChange::kPossible;
  }
  return records.size() >= kMinSampleCount ? RegisterChange::kNone : RegisterChange::kPending;
}

}  // namespace tgfs::process
