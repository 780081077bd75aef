// The only reader of another process's memory and page table.
#pragma once

#include "base/common/blocking_calls.h"
#include "base/sets/range_set.h"
#include "provider/process/process.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// Whether the process has exited or called execve since its `mem` or `pagemap` was opened as `file`.
bool is_address_space_released(const FileDescriptor& file);

enum class PageAccess : uint8_t {
  kGuarded,  // Allocates no memory for the process, at the cost of a read of its page table.
  kDirect,   // For addresses that are known to be resident, on a stack, or in a loaded file.
};

// Stays bound to one address space. Copies share the descriptors, and each has its own timeout.
class RemoteMemory : public unwind::Memory {
 public:
  static constexpr uint64_t kPageBytes = 4096;  // Divides every page size.

  // `thread_id` is any live thread of `process`. `access` applies to the reads that do not state theirs.
  static Result<RemoteMemory> open(const Process& process, pid_t thread_id,
                                   PageAccess access = PageAccess::kGuarded);

  pid_t get_thread_id() const { return files_->thread_id; }
  bool is_released() const;
  // Without it, no page counts as resident or as untouched.
  bool has_page_map() const { return static_cast<bool>(files_->page_map); }

  // Blocks on a page of a file whose file system hangs.
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override {
    return read_bytes(address, buffer, files_->access);
  }
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer, PageAccess access) const;
  // Reads up to the end of the page at most. Returns no bytes if the page does not arrive in time.
  std::string read_with_timeout(uint64_t address, size_t size, PageAccess access = PageAccess::kGuarded);
  // Returns the concatenated `ranges`, up to the first unreadable byte. kDirect makes one system call.
  std::string read_ranges(std::span<const Range> ranges, PageAccess access) const;
  // The same into `buffer`. Returns the number of bytes.
  size_t read_ranges(std::span<const Range> ranges, std::span<std::byte> buffer,
                     PageAccess access = PageAccess::kGuarded) const;

  // Returns how many of the `size` bytes at `address` precede the first page that is not in memory. Examines
  // 32 pages at most.
  size_t count_resident_bytes(uint64_t address, size_t size) const;
  // The same, up to the first page that is in memory or swapped out.
  size_t count_untouched_bytes(uint64_t address, size_t size) const;

  // Waits for a call to the file system of a mapped file. The timeout halves with each expiry, so that 100
  // files on a hung file system cost less than 3 s together.
  template <typename Value>
  Value wait_for_file_system(const PendingCall<Value>& call) {
    auto result = call.wait_for_result(timeout_);
    if (!result) timeout_ = std::max<Duration>(timeout_ / 2, std::chrono::milliseconds(8));
    return std::move(result).value_or(Value());
  }
  bool has_timed_out() const { return timeout_ < kFirstTimeout; }

 private:
  static constexpr Duration kFirstTimeout = std::chrono::seconds(1);

  struct Files {
    uint64_t process_key = 0;
    pid_t thread_id = 0;
    FileDescriptor memory;
    FileDescriptor page_map;  // Empty if its open has failed.
    std::weak_ptr<const Process> process;
    PageAccess access = PageAccess::kGuarded;
  };
  using RangeReader = absl::FunctionRef<size_t(std::span<const Range>, std::span<std::byte>)>;

  // Passes only the pages to `read_directly` whose read allocates nothing.
  size_t read_guarded_ranges(std::span<const Range> ranges, std::span<std::byte> buffer,
                             RangeReader read_directly) const;
  size_t count_matching_bytes(uint64_t address, size_t size, uint64_t flags, bool has_flag) const;

  std::shared_ptr<const Files> files_;
  Duration timeout_ = kFirstTimeout;
};

}  // namespace tgfs::process
