#!/bin/bash
# A Python rank has loaded the library of JAX and started a helper, as an experiment tracker does. It stays the rank.
# With trigger=0 it starts no helper.
. "$CASE_COMMON"
trigger=1
compile_c helper <<< 'int main(void) { for (;;) pause(); }'
cat > train.py << END
import ctypes, subprocess, sys, threading
ctypes.CDLL(sys.argv[1])
if $trigger:
    subprocess.Popen("./helper")
print("ready\\n", end="", flush=True)
threading.Event().wait()
END
start_session
for library in libjax_common.so xla_extension.so; do
  compile_c $library -shared -fPIC <<< 'int version;'
  start_rank ${#rank_pids[@]} 2 python3 train.py ./$library >> ready
done
wait_until has_lines 2 ready
expect_ranks "${rank_pids[@]}"
