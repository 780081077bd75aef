#include "provider/gpu/debugger.h"

#include <re2/re2.h>

#include "base/common/child_process.h"
#include "base/common/lines.h"
#include "base/common/text.h"

namespace tgfs::gpu {

Result<std::string> KernelDebugger::read_kernel_stack(pid_t pid, TimePoint deadline) {
  // The debugger runs no script of the user or of the process, and downloads nothing.
  std::vector<std::string> arguments{"cuda-gdb", "-nx", "-batch"};
  for (const char* command : {"set auto-load off", "set debuginfod enabled off", "set print address off",
                              "set print frame-arguments none", "set filename-display basename",
                              "set print thread-events off", "set width 0"})
    arguments.insert(arguments.end(), {"-iex", command});
  arguments.insert(arguments.end(), {"-p", std::to_string(pid)});
  for (const char* command : {"info cuda kernels", "cuda kernel 0", "backtrace 256", "detach"})
    arguments.insert(arguments.end(), {"-ex", command});
  std::string output;
  const auto run_debugger = [&] {
    sigset_t signals;
    sigemptyset(&signals);
    pthread_sigmask(SIG_SETMASK, &signals, nullptr);
    // cuda-gdb 13.2 watches its input while it attaches, and would quit at the end of /dev/null. It inherits
    // both ends of this pipe.
    if (std::array<int, 2> ends{}; pipe(ends.data()) == 0) dup2(ends[0], STDIN_FILENO);
    const std::string message = replace_program(arguments).message;
    std::string_view rest = message;
    std::ignore = write_all(STDERR_FILENO, rest);
  };
  return runner_.run_helper(run_debugger, deadline, output).and_then([&] {
    return parse_kernel_stack(output);
  });
}

Result<std::string> parse_kernel_stack(std::string_view output) {
  // Such as `#1  relax<<<(4,1,1),(128,1,1)>>> (data=..., count=...) at solver.cu:14`. Without `-G`,
  // `in FUNCTION inlined from FILE:LINE` can follow.
  static const re2::LazyRE2 frame_line{
      R"(#\d+ +(?:0x\w+ in )?(.*?) \([^()]*\)( at \S+)?(?: (?:in|from) .*)?)"};
  constexpr std::string_view kAttachFailure = "Failed to attach in time";
  std::string stack;
  std::string_view message;
  for (const std::string_view line : split_fields(output, '\n')) {
    std::string function;
    std::string location;
    if (RE2::FullMatch(re2::StringPiece(line.data(), line.size()), *frame_line, &function, &location)) {
      stack.insert(0, escape_control_characters(function + location) + '\n');
      // Only a kernel has a launch configuration. Without the focus on one, the frames are those of the host.
      if (function.ends_with(">>>")) return stack;
    } else if (line == "No CUDA kernels." && !message.ends_with(kAttachFailure)) {
      return "[no kernel]\n";
    } else if (message.empty() || line.starts_with("ptrace: ") || line.starts_with("fatal: ") ||
               line.ends_with(kAttachFailure)) {
      message = line;
    }
  }
  return make_error(EIO, "cuda-gdb showed no kernel: {}", escape_control_characters(message));
}

}  // namespace tgfs::gpu
