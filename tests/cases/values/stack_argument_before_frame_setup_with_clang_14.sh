#!/bin/bash
# A running rank, built with `clang -g -O2`, calls a function that sets up its frame on only one path. Its seventh
# argument is always 100, so `variables` shows that or a mark. No call with stack arguments is made by the function. With
# trigger=0 it has no early return.
# packages: clang
. "$CASE_COMMON"
trigger=1
CC=clang compile_c program -g -O2 -DTRIGGER="$trigger" << 'END'
__attribute__((weak)) void exchange_halo(void) {}
__attribute__((weak)) long advance(long count, long b, long c, long d, long e, long f, volatile long step) {
  if (TRIGGER && count == 0) return 0;
  exchange_halo();
  return count + step;
}
int main(void) { for (;;) advance(1, 2, 3, 4, 5, 6, 100); }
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
expect_output 'advance.step: '
expect_equal 'values that the argument never had' '' "$(grep -Ev 'step: 100$|: <.*>$' <<< "$output" | xargs)"
