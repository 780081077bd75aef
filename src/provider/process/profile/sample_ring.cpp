#include "provider/process/profile/sample_ring.h"

#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>

#include "base/common/file_descriptor.h"
#include "provider/arch/user_registers.h"

namespace tgfs::process {
namespace {

constexpr uint32_t kStackBytes = 32 << 10;
// With its header page, half of what `kernel.perf_event_mlock_kb` allows for each CPU.
constexpr size_t kRingBytes = 256 << 10;

size_t get_mapping_size() { return getpagesize() + kRingBytes; }

}  // namespace

size_t SampledStack::read_bytes(uint64_t address, std::span<std::byte> buffer) {
  const uint64_t start = registers[unwind::kStackPointer].value_or(0);
  if (address < start) return 0;
  const size_t offset = std::min<uint64_t>(address - start, bytes.size());
  const size_t size = std::min(buffer.size(), bytes.size() - offset);
  std::memcpy(buffer.data(), bytes.data() + offset, size);
  has_missed |= size < buffer.size();
  return size;
}

std::unique_ptr<SampleRing> SampleRing::create(pid_t thread_id, Duration period) {
  perf_event_attr attributes{};
  attributes.size = PERF_ATTR_SIZE_VER3;
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.config = PERF_COUNT_SW_CPU_CLOCK;
  attributes.sample_period = std::chrono::nanoseconds(period).count();
  attributes.sample_type = PERF_SAMPLE_REGS_USER | PERF_SAMPLE_STACK_USER;
  attributes.sample_regs_user = arch::get_sampled_register_mask();
  attributes.sample_stack_user = kStackBytes;
  attributes.exclude_hv = 1;
  FileDescriptor event;
  for (const int excludes_kernel : {0, 1}) {
    attributes.exclude_kernel = excludes_kernel;
    event.reset(
        static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
    if (event) break;
  }
  void* mapping = mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE, MAP_SHARED, event.get(), 0);
  if (mapping == MAP_FAILED) return nullptr;
  return std::make_unique<SampleRing>(static_cast<perf_event_mmap_page*>(mapping),
                                      attributes.exclude_kernel != 0);
}

SampleRing::~SampleRing() { munmap(ring_, get_mapping_size()); }

bool SampleRing::take_samples(absl::FunctionRef<void(SampledStack&)> visit) {
  const auto* data = reinterpret_cast<const char*>(ring_) + ring_->data_offset;
  // Records are aligned to words, so no word wraps around.
  const auto read_word = [data](uint64_t position) {
    return *reinterpret_cast<const uint64_t*>(data + position % kRingBytes);
  };
  const uint64_t head = std::atomic_ref(ring_->data_head);
  const bool is_full = head - ring_->data_tail + kStackBytes >= kRingBytes;
  SampledStack sample;
  for (uint64_t position = ring_->data_tail; position < head;) {
    const auto* header = reinterpret_cast<const perf_event_header*>(data + position % kRingBytes);
    const uint64_t end = position + header->size;
    // The header and the ABI precede the registers. Then follow the stack's capacity, its bytes and its size.
    if (header->type == PERF_RECORD_SAMPLE &&
        read_word(position += sizeof(*header)) != PERF_SAMPLE_REGS_ABI_NONE) {
      std::array<uint64_t, arch::kRegisterCount> values{};
      for (uint64_t& value : values) value = read_word(position += sizeof(uint64_t));
      const size_t offset = (position + 2 * sizeof(uint64_t)) % kRingBytes;
      const size_t size = std::min<uint64_t>(read_word(end - sizeof(uint64_t)), kStackBytes);
      const size_t first_size = std::min(size, kRingBytes - offset);
      sample.registers = arch::convert_sampled_registers(values);
      sample.bytes.assign(data + offset, first_size).append(data, size - first_size);
      sample.has_missed = false;
      visit(sample);
    }
    std::atomic_ref(ring_->data_tail) = position = end;
  }
  return is_full;
}

}  // namespace tgfs::process
