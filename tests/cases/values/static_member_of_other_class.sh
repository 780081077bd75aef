#!/bin/bash
# `grid` has a class `Grid` of an anonymous namespace, and another source file has an unrelated external class `Grid`.
# `globals/grid.count` gives the static member of the object's own class, or fails. With trigger=0 the names differ.
# packages: g++
. "$CASE_COMMON"
trigger=1
name=Mesh
((!trigger)) || name=Grid
echo "struct $name { static int count; }; int $name::count = 7;" > other.cpp
cat > main.cpp << 'END'
extern "C" int pause();
namespace { struct Grid { static int count; } grid; int Grid::count = 100; }
int main() { pause(); return grid.count; }
END
g++ -g -o program main.cpp other.cpp
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/globals/grid.count
((exit_status != 0)) || expect_equal grid.count 100 "$output"
