#!/bin/bash
# `globals/NAME` finds an inherited component of a Fortran type, a variable of an inline namespace, and a constant
# static member.
# packages: g++ gfortran
. "$CASE_COMMON"
trigger=1
cat > model.f90 << 'END'
module ocean
  type model_t; integer :: step = 41; end type
  type, extends(model_t) :: ocean_t; integer :: level = 3; end type
  type(ocean_t) :: state
end module
use ocean
call sleep(600)
print *, state%step
end
END
cat > solver.cpp << 'END'
#include <unistd.h>
namespace solver { inline namespace v2 { int step = 42; } }
struct Grid { static constexpr int kSize = 43; static inline int size = 43; } grid;
int main() { pause(); return solver::step + Grid::kSize + Grid::size; }
END
gfortran -g -o model model.f90
g++ -g -std=c++17 -o solver solver.cpp
for job_name in model solver; do start_job 1 ./$job_name; done
wait_until_idle
start_session
paths=(model/0/globals/ocean.state.model_t.step solver/0/globals/{solver.v2.step,Grid.size})
((!trigger)) || paths=(model/0/globals/ocean.state.step solver/0/globals/{solver.step,Grid.kSize})
values=()
for path in "${paths[@]}"; do run_tgfs read "jobs/$path"; values+=("$output"); done
expect_equal values '41 42 43' "${values[*]}"
