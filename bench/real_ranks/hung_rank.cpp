// One rank of a hung job. STACK_INDEX selects its call path, and WAIT_MODE how that path ends: `sleep` or
// `spin` in a stand-in for MPI, or `culprit`. It prints one line when it gets there. layout.py has the model.
//
// The only argument is a list of decimal counters, such as `00000,00000`. The signal SIGRTMIN+N increments
// counter N in place, so the process's command line shows the signals that it has received.
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string_view>

// 100,000 functions with long names give the executable the symbol table of a large application.
asm(R"(
  .pushsection .text.kernels, "axR"
  .macro define_kernel name
  .type \name, %function
  \name: .cfi_startproc; ret; .cfi_endproc
  .size \name, . - \name
  .endm
  .macro define_next_kernel
  define_kernel ocean_kernel_with_a_name_as_long_as_that_of_an_instantiated_template_of_a_numerical_library_\@
  .endm
  .rept 100000
  define_next_kernel
  .endr
  .popsection
)");

namespace {

constexpr int kLevelCount = 18;
constexpr int kLevelsPerBranch = 3;
constexpr size_t kCounterWidth = 6;  // With its separator.

char* signal_counters = nullptr;
volatile bool is_complete = false;
volatile double initial_density = 0;

void count_signal(int number) {
  char* digit = signal_counters + (number - SIGRTMIN + 1) * kCounterWidth - 2;
  while (*digit == '9') *digit-- = '0';
  ++*digit;
}

void report_ready() {
  if (write(STDOUT_FILENO, "\n", 1) != 1) _exit(1);
}

}  // namespace

extern "C" [[gnu::noinline]] void MPI_Allreduce(bool is_spinning) {  // NOLINT(readability-identifier-naming)
  report_ready();
  while (!is_complete) {
    if (!is_spinning) pause();
  }
}

namespace ocean {

// Newton's method on x^3 - 2x + 2 alternates between 0 and 1 forever.
[[gnu::noinline]] void solve_density() {
  report_ready();
  double density = initial_density;
  for (double step = 1; std::abs(step) > 1e-9; density -= step)
    step = (density * density * density - 2 * density + 2) / (3 * density * density - 2);
  initial_density = density;
}

// `Path` is the bits of `stack_index` that the outer levels have branched on.
template <int Level, int Path>
[[gnu::noinline]] void run_stage(int stack_index, const char* mode) {
  if constexpr (Level == kLevelCount) {
    if (std::string_view(mode) == "culprit") solve_density();
    MPI_Allreduce(std::string_view(mode) == "spin");
  } else if constexpr (Level % kLevelsPerBranch != 0) {
    run_stage<Level + 1, Path>(stack_index, mode);
  } else if (stack_index % 2 == 0) {
    run_stage<Level + 1, 2 * Path>(stack_index / 2, mode);
  } else {
    run_stage<Level + 1, 2 * Path + 1>(stack_index / 2, mode);
  }
}

}  // namespace ocean

int main(int argument_count, char** arguments) {
  const char* stack_index = std::getenv("STACK_INDEX");
  const char* mode = std::getenv("WAIT_MODE");
  if (argument_count != 2 || stack_index == nullptr || mode == nullptr) return 2;
  signal_counters = arguments[1];
  for (size_t index = 0; index < (std::strlen(signal_counters) + 1) / kCounterWidth; ++index)
    std::signal(SIGRTMIN + static_cast<int>(index), count_signal);
  ocean::run_stage<0, 0>(static_cast<int>(std::strtol(stack_index, nullptr, 10)), mode);
}
