// A tracer's access to the arguments of a thread's system call. Takes no mutex and allocates no memory.
#pragma once

#include <sys/uio.h>

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

namespace tgfs::process {

template <typename Value>
bool read_tracee_memory(pid_t thread_id, uint64_t address, std::span<Value> values) {
  const iovec local{values.data(), values.size_bytes()};
  const iovec remote{std::bit_cast<void*>(address), local.iov_len};
  return std::cmp_equal(process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len);
}

// Returns nothing after an error, such as for a null `address`.
template <typename Value>
std::optional<Value> read_tracee_value(pid_t thread_id, uint64_t address) {
  Value value{};
  return read_tracee_memory(thread_id, address, std::span(&value, 1)) ? std::optional(value) : std::nullopt;
}

template <typename Value>
bool write_tracee_value(pid_t thread_id, uint64_t address, Value value) {
  const iovec local{&value, sizeof(value)};
  const iovec remote{std::bit_cast<void*>(address), sizeof(value)};
  return process_vm_writev(thread_id, &local, 1, &remote, 1, 0) == sizeof(value);
}

}  // namespace tgfs::process
