#include "provider/process/breakpoints/locations.h"

#include <algorithm>

#include "base/common/control_command.h"
#include "provider/process/breakpoints/hardware_breakpoint.h"
#include "provider/process/breakpoints/mpich_errors.h"
#include "provider/symbols/code_locations.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::process {
namespace {

using Addresses = std::vector<uint64_t>;
using Sites = std::vector<BreakpointSite>;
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
        "that the compiler has not inlined or copied",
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

// The handlers of MPI libraries, Fortran and Python call `raise` once they have printed a fault.
Result<Sites> find_crash_sites(AddressSpace& address_space, QueryContext& queries) {
  using enum BreakpointSite::Kind;
  using Address = std::optional<uint64_t>;
  const auto search_libraries = [&](std::string_view file_prefix, const auto& find_address) {
    Address address;
    for (const auto& file : address_space.list_files(
             [&](std::string_view path) { return get_file_name(path).starts_with(file_prefix); })) {
      if (!address) address = find_address(address_space.get_code_memory(), *file);
    }
    return address;
  };
  const auto find_exported = [&](std::string_view file_prefix, std::string_view name) {
    return search_libraries(file_prefix, [&](unwind::Memory& memory, const unwind::LoadedFile& file) {
      return unwind::find_dynamic_symbol(memory, file, name);
    });
  };
  const auto find_in_libc = [&](std::string_view name) {
    Address address = find_exported("libc.so", name);
    if (!address) address = find_exported("libc-", name);
    if (address) return address;
    const Addresses found = search_files(list_program(address_space), name, false, queries).addresses;
    return found.empty() ? Address() : found.front();
  };
  Sites sites;
  const auto add_site = [&](Address address, BreakpointSite::Kind kind) {
    if (address) sites.push_back({*address, kind});
    return address.has_value();
  };
  add_site(find_in_libc("abort"), kAbort);
  if (!add_site(find_exported("libtgfs-crash", "tgfs_announce_fatal_signal"), kFatalSignal))
    add_site(find_in_libc("raise"), kRaise);
  if (sites.empty())
    return make_error(
        ENOENT, "the program has no function `abort` or `raise`; link it dynamically, or with its symbols");
  // Open MPI's also serves MPI_ERRORS_ARE_FATAL.
  if (!add_site(find_exported("libmpi", "ompi_mpi_abort"), kMpiAbort)) {
    add_site(find_exported("libmpi", "PMPI_Abort"), kMpiAbort);
    add_site(search_libraries("libmpi", find_mpich_fatal_error_handler), kMpiAbort);
  }
  return sites;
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

Result<Sites> find_breakpoint_sites(AddressSpace& address_space, std::string_view location,
                                    QueryContext& queries) {
  const auto make_sites = [](const Addresses& addresses) {
    Sites sites;
    for (const uint64_t address : addresses) sites.push_back({address});
    return sites;
  };
  Result<Sites> sites = location == kCrashLocation
                            ? find_crash_sites(address_space, queries)
                            : find_named_addresses(address_space, location, queries).map(make_sites);
  return queries.has_missing_answers() ? Sites() : sites;
}

}  // namespace tgfs::process
