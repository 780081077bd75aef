#!/bin/bash
# A derived class declares `enum { level = 77 }`, which hides the member `level` of its base. `globals/grid.level` gives
# 77 or fails. With trigger=0 the derived class declares `static const int level = 77`.
# packages: g++
. "$CASE_COMMON"
trigger=1
declaration='static const int level = 77'
((!trigger)) || declaration='enum { level = 77 }'
g++ -g -o program -xc++ - << END
extern "C" int pause();
struct Base { int level = 1; };
struct Grid : Base { $declaration; } grid;
int main() { pause(); return grid.level; }
END
start_job 1 ./program
wait_until_idle
start_session
run_tgfs read jobs/job/0/globals/grid.level
((exit_status != 0)) || expect_equal grid.level 77 "$output"
