// Waits with variables of many kinds. `step` is 100 plus the rank.
#include <unistd.h>

#include <cstdlib>

enum class Phase { kSetup, kSolve = -3 };

namespace ocean {

struct Base {
  long cell_count = 4096;
};

struct Grid : Base {
  int is_periodic : 1 = -1;
  unsigned level : 5 = 19;
  union {
    double spacing = 0.125;
  };
  Grid* parent = nullptr;
  static int instance_count;

  __attribute__((noipa)) void relax(const int& step, float tolerance);
};

int Grid::instance_count = 2;
Grid coarse_grid;
Grid* current_grid = &coarse_grid;

}  // namespace ocean

int global_step;
extern int library_step;
void advance_library();
static char job_name[32] = "say \"hi\"";
volatile bool is_done;

__attribute__((noipa)) void use(const volatile void* /*variable*/) {}

inline __attribute__((always_inline)) void wait_for_halo(int neighbor) {
  while (!is_done) pause();
  global_step = neighbor;
}

void ocean::Grid::relax(const int& step, float tolerance) {
  volatile Phase phase = Phase::kSolve;
  volatile signed char offset = -7;
  volatile bool has_converged = false;
  const char* volatile label = "relax\n";
  int* volatile nothing = nullptr;
  double halo[1 << 15];
  use(halo);
  wait_for_halo(step + 1);
  global_step = step + static_cast<int>(tolerance);
}

int main() {
  int step = 100 + std::atoi(std::getenv("PMI_RANK"));
  global_step = step;
  advance_library();
  library_step += step;
  use(job_name);
  ocean::coarse_grid.relax(step, 0.5F);
  use(&step);
}
