// Observes what samples miss: the return of a call, and the clock reads and polls between two sleeps. It
// counts them with hardware breakpoints, which neither stop the thread nor change its memory.
#pragma once

#include "provider/process/capture/address_space.h"
#include "provider/process/evidence/register_sampler.h"

namespace tgfs::process {

using Functions = std::vector<std::pair<std::string_view, uint64_t>>;  // With run-time addresses.

bool is_c_library(std::string_view path);
// `names` has spaces between the names, and outlives the result.
Functions find_functions(AddressSpace& address_space, bool (*is_selected_file)(std::string_view),
                         std::string_view names);

struct LoopCounts {
  bool is_refused = false;  // The kernel gives no breakpoints, so the other members say nothing.
  bool is_counting = false;
  uint64_t iteration_count = 0;
  uint64_t clock_read_count = 0;
  std::string_view poll_function;  // An MPI function that the loop has called to test for a message.
  RegisterChange register_change = RegisterChange::kPending;  // After a request with `needs_registers`.
  bool has_returned = false;                                  // From the call of a request of the kind kCall.
  bool has_clock_call = false;  // It has executed one of `clock_call_addresses`.
  bool has_send_call = false;   // After a request with `has_uncounted_socket`.
};

struct ProbeRequest {
  enum class Kind : uint8_t { kCall, kBusyLoop, kWaitingLoop, kPossiblePoller };

  Kind kind = Kind::kCall;
  uint64_t address =
      0;  // Of an instruction that runs once in each iteration, such as a call's return address.
  bool needs_registers = false;
  std::vector<uint64_t> clock_call_addresses;  // Of the program's own calls of a clock.
  bool has_uncounted_socket = false;  // The process has a socket whose bytes the kernel does not report.
};

class LoopProbe {
 public:
  // Reads the breakpoints, and sets those that `request` needs next.
  LoopCounts update_counts(AddressSpace& address_space, pid_t thread_id,
                           const std::optional<ProbeRequest>& request);

 private:
  struct Breakpoints;

  std::shared_ptr<Breakpoints> breakpoints_;
  ProbeRequest::Kind kind_ = ProbeRequest::Kind::kCall;
  bool needs_registers_ = false;
  std::vector<uint64_t> clock_call_addresses_;
  LoopCounts counts_;
};

}  // namespace tgfs::process
