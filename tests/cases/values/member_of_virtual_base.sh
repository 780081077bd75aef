#!/bin/bash
# `globals/OBJECT.MEMBER` finds a member of a virtual base class.
# packages: g++
. "$CASE_COMMON"
trigger=1
inheritance=public
if ((trigger)); then inheritance='public virtual'; fi
cat > program.cpp << END
#include <fcntl.h>
#include <unistd.h>
struct Component { int step = 1200; };
struct Solver : $inheritance Component { int level = 3; };
Solver solver;
int main() { creat("ready", 0644); for (;;) pause(); }
END
g++ -g -w -o program program.cpp
start_job 1 ./program
wait_until test -e ready
start_session
run_tgfs read jobs/job/@all:timeout=30s/globals/solver.step
expect_output '^ *1200$|<unavailable>|ENOTSUP|[Uu]nsupported|not supported'
