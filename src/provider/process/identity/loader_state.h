// The live environment and the libraries of a process, from the dynamic loader's lists in its memory. These
// take a few small reads, where /proc/PID/maps of a PyTorch process takes most of a millisecond.
#pragma once

#include <string>

#include "provider/process/identity/process_tree.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::process {

// `auxiliary_vector` is the content of /proc/PID/auxv. A static program has no loader, so neither function
// finds anything in it.

// Returns the address of libc's `environ`, or 0.
uint64_t find_environ_address(unwind::Memory& memory, std::string_view auxiliary_vector);
// Returns the kind of the first communication library that the process has loaded.
CommunicationLibrary find_communication_library(unwind::Memory& memory, std::string_view auxiliary_vector);
// The same from the content of /proc/PID/maps.
CommunicationLibrary find_mapped_communication_library(std::string_view maps);

// Returns the array that `environ` points to, or nothing if it is unreadable or changed during the read.
std::optional<std::vector<uint64_t>> read_variable_addresses(unwind::Memory& memory,
                                                             uint64_t environ_address);
// Returns the variables at `addresses` in the format of /proc/PID/environ. `initial_environment` is the
// content of that file, which starts at `initial_address`.
std::string read_variables(unwind::Memory& memory, std::span<const uint64_t> addresses,
                           std::string_view initial_environment, uint64_t initial_address);

}  // namespace tgfs::process
