#include "provider/process/breakpoints/locations.h"

#include <algorithm>

#include "base/common/control_command.h"
#include "provider/process/breakpoints/hardware_breakpoint.h"
#include "provider/symbols/code_locations.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {
namespace {

using Addresses = std::vector<uint64_t>;
using Files = std::vector<unwind::LoadedFilePointer>;

// With run-time addresses.
symbols::CodeLocations search_files(const Files& files, std::string_view location, bool is_optional,
                                    QueryContext& queries) {
  symbols::CodeLocations all;
  for (const unwind::LoadedFilePointer& file : files) {
    const auto found = symbols::find_code_locations(queries, file, location, is_optional);
    if (!found) continue;
    for (const uint64_t address : found->addresses) all.addresses.push_back(file->load_bias + address);
    all.is_indirect |= found->is_indirect;
    all.has_source_file |= found->has_source_file;
    if (all.next_line == 0) all.next_line = found->next_line;
  }
  return all;
}

Result<Addresses> check_locations(symbols::CodeLocations found, std::string_view location) {
  if (found.is_indirect) {
    return make_error(ENOTSUP, "the loader chooses the code of '{}' at run time; break at a caller instead",
                      location);
  }
  if (found.addresses.size() > kMaxBreakpointAddressCount) {
    return make_error(
        ENOSPC,
        "'{}' has {} addresses, and a process has at most {}; qualify the name, or use a FILE:LINE "
        "that is not inlined",
        location, found.addresses.size(), kMaxBreakpointAddressCount);
  }
  if (!found.addresses.empty()) return std::move(found.addresses);
  if (found.next_line != 0)
    return make_error(ENOENT, "{} has no code; the next line with code is {}", location, found.next_line);
  if (found.has_source_file) return make_error(ENOENT, "{} is beyond the code of its file", location);
  if (symbols::is_source_line(location))
    return make_error(ENOENT, "no loaded native code has the source file of {}; compile it with -g",
                      location);
  return make_error(ENOENT, "no loaded native code has a function '{}'; for an inlined one, use FILE:LINE",
                    location);
}

Files list_program(AddressSpace& address_space) {
  const std::string path = get_file_path({.path = address_space.get_target().process->read_link("exe")});
  return address_space.list_files([&](std::string_view other) { return other == path; });
}

// `abort` calls `raise`, and so do the handlers of MPI libraries, Fortran and Python once they have printed a
// fault.
Result<Addresses> find_crash_addresses(AddressSpace& address_space, QueryContext& queries) {
  const auto find_exported = [&](std::string_view file_prefix, std::string_view name) {
    Addresses addresses;
    for (const auto& file : address_space.list_files(
             [&](std::string_view path) { return get_file_name(path).starts_with(file_prefix); })) {
      if (const auto address = unwind::find_dynamic_symbol(address_space.get_code_memory(), *file, name))
        addresses.push_back(*address);
    }
    return addresses;
  };
  Addresses addresses = find_exported("libc.so", "raise");
  if (addresses.empty()) addresses = find_exported("libc-", "raise");
  if (addresses.empty())
    addresses = search_files(list_program(address_space), "raise", false, queries).addresses;
  if (addresses.empty())
    return make_error(ENOENT,
                      "the program has no function `raise`; link it dynamically, or with its symbols");
  addresses.resize(1);
  // Open MPI's also serves MPI_ERRORS_ARE_FATAL.
  Addresses aborts = find_exported("libmpi", "ompi_mpi_abort");
  if (aborts.empty()) aborts = find_exported("libmpi", "PMPI_Abort");
  if (!aborts.empty()) addresses.push_back(aborts.front());
  return addresses;
}

Result<Addresses> find_named_addresses(AddressSpace& address_space, std::string_view location,
                                       QueryContext& queries) {
  const Files program = list_program(address_space);
  symbols::CodeLocations found = search_files(program, location, /*is_optional=*/false, queries);
  if (found.addresses.empty() && !found.has_source_file && !queries.has_missing_answers()) {
    const Files libraries = address_space.list_files([&](std::string_view path) {
      return path.starts_with('/') && (program.empty() || path != program.front()->path);
    });
    found = search_files(libraries, location, /*is_optional=*/true, queries);
  }
  return check_locations(std::move(found), location);
}

}  // namespace

Result<Addresses> find_breakpoint_addresses(AddressSpace& address_space, std::string_view location,
                                            QueryContext& queries) {
  Result<Addresses> addresses = location == kCrashLocation
                                    ? find_crash_addresses(address_space, queries)
                                    : find_named_addresses(address_space, location, queries);
  return queries.has_missing_answers() ? Addresses() : addresses;
}

}  // namespace tgfs::process
