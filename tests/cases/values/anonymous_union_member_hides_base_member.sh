#!/bin/bash
# A member of an anonymous union in a C++ class has the same name as a member of the base class. `globals/OBJECT.MEMBER`
# returns the union's, as C++ name lookup does.
# packages: g++
. "$CASE_COMMON"
trigger=1
declaration='int step = 1200;'
if ((trigger)); then declaration='union { int step = 1200; float time; };'; fi
cat > program.cpp << END
#include <fcntl.h>
#include <unistd.h>
class Component { int step = 7; };
struct Solver : Component { $declaration };
Solver solver;
int main() { if (solver.step == 1200) creat("ready", 0644); for (;;) pause(); }
END
g++ -g -w -o program program.cpp
start_job 1 ./program
wait_until test -e ready
start_session
run_tgfs read jobs/job/@all:timeout=30s/globals/solver.step
expect_output '^ *1200$|ENOTUNIQ|ambiguous'
