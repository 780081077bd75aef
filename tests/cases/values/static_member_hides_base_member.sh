#!/bin/bash
# A class has a static member with the name of a data member of its base. `globals/grid.level` gives the value of that
# expression in C++ and in gdb, or an error, but not the hidden member. With trigger=0 the member is not static.
# packages: g++
. "$CASE_COMMON"
trigger=1
if ((trigger)); then storage='static inline'; else storage=''; fi
cat > program.cpp << END
#include <unistd.h>
struct Grid { int level = 1; };
struct FineGrid : Grid { $storage int level = 44; } grid;
int main() { pause(); return grid.level; }
END
g++ -std=c++17 -g -o program program.cpp
start_job 1 ./program
start_session
run_tgfs read jobs/job/0/globals/grid.level
if ((exit_status == 0)); then expect_output '^(44|<unavailable>)$'; fi
