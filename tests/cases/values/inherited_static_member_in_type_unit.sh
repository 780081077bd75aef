#!/bin/bash
# With -fdebug-types-section, an object and its class have the static members of their bases, unless a derived class hides them.
# Rank 1 also has split DWARF. With trigger=0 there are no type units.
# packages: g++
. "$CASE_COMMON"
trigger=1
options=(-g -include types.h)
((!trigger)) || options+=(-fdebug-types-section)
cat > types.h << 'END'
extern "C" int pause();
struct Base { static int step, level, limit; enum Mode { kSlow, kFast } mode = kFast; };
struct Middle : Base { static int level; void limit() {} };
struct Derived : Middle { int count = 2; };
END
echo 'Derived solver; Base::Mode mode; int main() { solver.limit(); pause(); }' > program.cpp
echo 'Derived other_solver; int Base::step = 41, Base::level = 7, Base::limit = 7, Middle::level = 41;' > members.cpp
g++ "${options[@]}" -o program members.cpp program.cpp
g++ "${options[@]}" -gsplit-dwarf -o split_program program.cpp members.cpp
start_rank 0 2 ./program
start_rank 1 2 ./split_program
wait_until_idle
start_session
for rank in 0 1; do
  for name in {solver,other_solver,Derived}.{step,level}; do
    run_tgfs read "jobs/job/@$rank:timeout=30s/globals/$name"
    expect_output '^ *41$'
  done
  run_tgfs read "jobs/job/@$rank:timeout=30s/globals/solver.limit"
  expect_output ENOENT
done
