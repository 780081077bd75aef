// Usage: tgfs_unwind_bench PID
// Times the unwinder on the main thread of a sleeping or stopped process, without names. Prints medians in
// us.
#include <algorithm>

#include "provider/process/capture/address_space.h"
#include "provider/process/capture/stack_copy.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

template <typename Function>
void print_median(std::string_view label, size_t run_count, Function function) {
  std::vector<double> times;
  for (size_t index = 0; index < run_count; ++index) {
    const TimePoint start_time = Clock::now();
    function();
    times.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start_time).count());
  }
  std::ranges::sort(times);
  fmt::print("{}: {:.1f}\n", label, times[times.size() / 2]);
}

void measure_process(pid_t pid) {
  const ProcessPointer process = Process::open(pid).value();
  const unwind::Registers registers = read_blocked_context(*process, pid).value().registers;
  ModuleCache modules;
  AddressSpace verified = open_address_space(*process, modules).value();
  StackCopy stack(verified.get_memory());
  stack.copy_stack(registers[unwind::kStackPointer].value());
  fmt::print("frame_count: {}\n", unwind::unwind_stack(registers, stack, verified).frames.size());

  const auto unwind_afresh = [&](ModuleCache& cache, bool has_mapping_query) {
    // The ioctl fails on any other file, as it does on `maps` before Linux 6.11.
    auto target = cache.get_target(*process);
    // The ioctl fails on `stat`, as it does on `maps` before Linux 6.11.
    AddressSpace address_space =
        has_mapping_query || target->layout
            ? open_address_space(*process, cache).value()
            : AddressSpace(std::move(target), cache, RemoteMemory::open(*process, pid).value(),
                           process->open_file("stat").value());
    unwind::unwind_stack(registers, stack, address_space);
  };
  for (const bool has_query : {true, false}) {
    const std::string_view suffix = has_query ? "" : "_without_query";
    print_median(fmt::format("cold{}", suffix), 51,
                 [&] { unwind_afresh(*std::make_unique<ModuleCache>(), has_query); });
    print_median(fmt::format("next_process{}", suffix), 201, [&] {
      verified.get_target().layout = nullptr;
      unwind_afresh(modules, has_query);
    });
    print_median(fmt::format("next_read{}", suffix), 2001, [&] { unwind_afresh(modules, has_query); });
  }
  print_median("next_thread", 2001, [&] { unwind::unwind_stack(registers, stack, verified); });
}

}  // namespace
}  // namespace tgfs::process

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tgfs::process::measure_process(std::stoi(arguments[1]));
}
