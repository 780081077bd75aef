#!/bin/bash
# gold's --gc-sections has removed `unused_level`, whose offset in its section is an address in the array `grid`. It is
# optimized out, and the globals of C++ and Fortran that gold has kept have their values. With trigger=0 the linker is the
# default one.
# packages: g++ gfortran
. "$CASE_COMMON"
trigger=1
linker=bfd
((!trigger)) || linker=gold
echo 'char unused_buffer[1 << 16] = {1}; int unused_level = 100;' > unused.c
cat > kept.cpp << 'END'
int grid[1 << 16] = {1};
namespace ocean { static int depth = 1; struct Tile { static inline int width = 2; }; }
int renamed asm("other_name") = 3;
[[gnu::section(".data.unused")]] int unused_step = 100;
extern "C" int pause(), advance();
int main() { advance(); pause(); return grid[0] + ocean::depth++ + ocean::Tile::width + renamed; }
END
cat > model.f90 << 'END'
module ice
  integer :: layers = 4
end module
subroutine advance() bind(c)
  use ice
  common /clock/ istart, istep
  istep = layers + 2
end subroutine
END
gcc -g -o program unused.c kept.cpp model.f90 -fuse-ld=$linker -Wl,--gc-sections
start_job 1 ./program
wait_until_idle
start_session
for pair in 'unused_level=<optimized out>' ocean.depth=1 ocean.Tile.width=2 renamed=3 ice.layers=4 istep=6; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/${pair%=*}"
  expect_output "^ +${pair#*=}\$"
done
