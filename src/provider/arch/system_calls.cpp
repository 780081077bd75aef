#include "provider/arch/system_calls.h"

#include <linux/futex.h>
#include <sys/syscall.h>

namespace tgfs::arch {
namespace {

constexpr uint64_t kMinAddress = 65536;

}  // namespace

uint64_t find_restarted_call(const std::array<uint64_t, 6>& arguments) {
  if (arguments[0] < kMinAddress && arguments[2] >= kMinAddress) return SYS_clock_nanosleep;
  const uint64_t command = arguments[1] & FUTEX_CMD_MASK;
  if ((arguments[1] & FUTEX_PRIVATE_FLAG) != 0 ? command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET
                                               : arguments[1] == (FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME)) {
    return SYS_futex;
  }
  // Only the bit set distinguishes a shared futex with a monotonic deadline from a poll of 9 descriptors.
  if (arguments[1] == FUTEX_WAIT_BITSET && static_cast<uint32_t>(arguments[5]) == FUTEX_BITSET_MATCH_ANY)
    return SYS_futex;
#ifdef SYS_poll
  if (arguments[0] == 0 || (arguments[1] > 0 && arguments[1] < kMinAddress)) return SYS_poll;
#endif
  return SYS_nanosleep;
}

uint64_t find_restarted_sleep(uint64_t first_argument) {
  return first_argument < kMinAddress ? SYS_clock_nanosleep : SYS_nanosleep;
}

std::vector<size_t> get_descriptor_arguments(uint64_t system_call) {
  switch (system_call) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      return {0};
    case SYS_sendfile:
      return {0, 1};
    case SYS_splice:
    case SYS_copy_file_range:
      return {0, 2};
    default:
      return {};
  }
}

}  // namespace tgfs::arch
