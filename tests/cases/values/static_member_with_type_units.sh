#!/bin/bash
# With `g++ -g -fdebug-types-section`, `globals/OBJECT.MEMBER` finds a static member of a class that two source files use.
# With trigger=0 the build has no type units.
# packages: g++
. "$CASE_COMMON"
trigger=1
options=(-g)
((!trigger)) || options+=(-fdebug-types-section)
echo 'struct Base { int base = 11; };
struct Grid : Base { static int count; static inline int width = 13; enum Mode { kSlow, kFast } mode = kFast; struct Tile { int size = 14; } tile; };' > grid.h
cat > program.cpp << 'END'
#include <unistd.h>
#include "grid.h"
Grid grid;
int Grid::count = 17;
int main() { return pause() + Grid::width; }
END
printf '#include "grid.h"\nGrid other_grid; Grid* current_grid = &other_grid; Grid::Mode mode;\n' > other.cpp
g++ "${options[@]}" -o program program.cpp other.cpp
start_job 1 ./program
wait_until_idle
start_session
for name in Grid.count grid.count current_grid.count; do
  run_tgfs read "jobs/job/@0:timeout=30s/globals/$name"
  expect_output '^ +17$'
done
