// The live environment and the libraries of a process, from the dynamic loader's lists in its memory. These
// take a few small reads, where /proc/PID/maps of a PyTorch process takes most of a millisecond.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {

// A static program has no loader, so it shows neither libraries nor `environ`.
class LoaderState {
 public:
  // `auxiliary_vector` is the content of /proc/PID/auxv.
  LoaderState(unwind::Memory& memory, std::string_view auxiliary_vector);

  // Returns the load bias of the first library whose path satisfies `is_selected`.
  std::optional<uint64_t> find_library(absl::FunctionRef<bool(std::string_view path)> is_selected) const;
  // Calls `visit` with the executable and with each library whose path satisfies `is_selected`, until it
  // returns true.
  void find_image(absl::FunctionRef<bool(std::string_view path)> is_selected,
                  absl::FunctionRef<bool(const unwind::ElfImage&, uint64_t load_bias)> visit) const;
  // Returns true also if the imports of the executable or of a library are unknown.
  bool may_import(std::span<const std::string_view> names) const;
  // Returns the address of libc's `environ`, or 0.
  uint64_t find_environ_address() const;

 private:
  // The first object is the executable, whose path is empty.
  std::optional<uint64_t> find_object(
      absl::FunctionRef<bool(std::string_view path, uint64_t load_bias)> is_selected) const;

  unwind::Memory& memory_;
  std::optional<unwind::ElfImage> executable_;
  uint64_t load_bias_ = 0;
};

// Returns the array that `environ` points to. It is empty if it is unreadable or changed during the read.
std::vector<uint64_t> read_variable_addresses(unwind::Memory& memory, uint64_t environ_address);
// Returns the variables at `addresses` in the format of /proc/PID/environ. `initial_environment` is the
// content of that file, which starts at `initial_address`.
std::string read_variables(unwind::Memory& memory, std::span<const uint64_t> addresses,
                           std::string_view initial_environment, uint64_t initial_address);

}  // namespace tgfs::process
