#!/bin/bash
# A program is built with `g++ -g -gsplit-dwarf -fdebug-types-section`. Its globals can be read, at the latest
# by a second read. With trigger=0 the build has no type units.
# packages: g++
. "$CASE_COMMON"
trigger=1
options=(-g -gsplit-dwarf)
((!trigger)) || options+=(-fdebug-types-section)
echo 'extern "C" int pause(); struct Grid { int level; } grid{3}; int step = 100; int main() { pause(); }' > main.cpp
g++ "${options[@]}" -o program main.cpp
start_job 1 ./program
wait_until_idle
start_session
for _ in 1 2; do run_tgfs read jobs/job/0/globals/step; sleep 1; done
expect_output '^100$'
