// Enters the state that its first argument names, and writes its PID to standard output when it is about to.
#include <dlfcn.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>

namespace {

volatile sig_atomic_t is_running = 1;
volatile sig_atomic_t signal_count = 0;

void report_ready(pid_t pid = getpid()) { dprintf(STDOUT_FILENO, "%d\n", pid); }

}  // namespace

extern "C" {

// Has neither call frame information nor a frame.
void spin_in_assembly();
#ifdef __aarch64__
#define JUMP "b"
#else
#define JUMP "jmp"
#endif
asm(".pushsection .text\nspin_in_assembly: " JUMP
    " spin_in_assembly\n"
    ".size spin_in_assembly, . - spin_in_assembly\n.popsection");

[[gnu::noinline]] void spin_forever() {
  report_ready();
  while (is_running != 0) {
  }
}

[[gnu::noinline]] void sleep_forever() {
  report_ready();
  while (is_running != 0) pause();
}

[[gnu::noinline]] void recurse_deeply(int depth) { depth > 1 ? recurse_deeply(depth - 1) : spin_forever(); }

[[gnu::noinline]] void handle_signal(int /*signal_number*/) { spin_forever(); }

[[gnu::noinline]] void raise_on_alternate_stack() {
  static std::array<char, 1 << 16> memory;
  const stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_ONSTACK;
  sigaction(SIGUSR1, &action, nullptr);
  raise(SIGUSR1);
}

// The parent of vfork has the state D until its child exits.
[[gnu::noinline]] void wait_in_vfork() {
  if (vfork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  report_ready(getppid());
  while (is_running != 0) pause();
}

[[gnu::noinline]] void wait_for_signal(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  sigwaitinfo(&signals, nullptr);
}

// Thread 1 exits at SIGUSR1, and thread 2 spins.
[[gnu::noinline]] void run_two_threads() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::thread waiter(wait_for_signal, SIGUSR1);
  pthread_setname_np(waiter.native_handle(), "waiter");
  waiter.detach();
  std::thread(spin_forever).join();
}

// Writes the number of SIGRTMIN signals at SIGRTMIN + 1.
[[gnu::noinline]] void count_signals() {
  std::signal(SIGRTMIN, [](int) { signal_count = signal_count + 1; });
  std::signal(SIGRTMIN + 1, [](int) { is_running = 0; });
  spin_forever();
  dprintf(STDOUT_FILENO, "%d\n", signal_count);
}
}

namespace solver {

[[gnu::always_inline]] inline void relax_inline() { spin_forever(); }

template <typename Value>
[[gnu::noinline, gnu::used]] void relax_grid(Value /*unused*/) {
  relax_inline();
}

}  // namespace solver

int main(int argument_count, char** arguments) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  if (mode == "undumpable") prctl(PR_SET_DUMPABLE, 0);
  if (mode == "sleep" || mode == "undumpable") sleep_forever();
  if (mode == "spin") spin_forever();
  if (mode == "template") solver::relax_grid(argument_count);
  if (mode == "recurse") recurse_deeply(std::atoi(arguments[2]));
  if (mode == "signal") raise_on_alternate_stack();
  if (mode == "vfork") wait_in_vfork();
  if (mode == "count") count_signals();
  if (mode == "thread") std::thread(spin_forever).join();
  if (mode == "two-threads") run_two_threads();
  if (mode == "exit-main-thread") {
    std::thread(spin_forever).detach();
    pthread_exit(nullptr);
  }
  if (mode == "assembly") {
    report_ready();
    spin_in_assembly();
  }
  if (mode == "library") {
    void* function = dlsym(dlopen(arguments[2], RTLD_NOW), "call_from_library");
    reinterpret_cast<void (*)(void (*)())>(function)(spin_forever);
  }
  return 0;
}
