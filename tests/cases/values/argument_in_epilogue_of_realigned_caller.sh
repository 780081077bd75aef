#!/bin/bash
# A running rank, built with `gcc -g -O0`, only calls advance(100). That function has a 64-byte aligned local and passes
# arguments on the stack, so GCC realigns its frame through r10. A read after `leave` shows the true value or a mark. With
# trigger=0 the alignment is 8.
. "$CASE_COMMON"
trigger=1
compile_c program -g -O0 -DALIGNMENT=$((trigger ? 64 : 8)) << 'END'
void add_step() {}
void advance(int step) { _Alignas(ALIGNMENT) long sum = step; add_step(&sum, 2, 3, 4, 5, 6, 7); }
int main(void) { for (;;) advance(100); }
END
start_job 1 ./program
start_session
cat > sample.py << 'END'
import time, tgfs
with tgfs.Session() as session, session.open_file("jobs/job/@0:timeout=30s/variables") as file:
    deadline = time.monotonic() + 3
    for index in range(3000):
        print(file.read_range(0, 1 << 16).decode())
        if index > 100 and time.monotonic() > deadline: break
END
output=$(python3 sample.py | grep -o 'advance\.step.*' | sort | uniq -c)
echo "$output"
expect_output 'advance.step: 100$'
expect_equal 'values that the argument never had' '' "$(grep -Ev 'step: 100$|: <.*>$' <<< "$output" | xargs)"
