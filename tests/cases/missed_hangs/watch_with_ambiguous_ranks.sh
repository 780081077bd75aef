#!/bin/bash
# `tgfs watch` outlasts a subcommand that makes all ranks ambiguous, and reports the later hang.
. "$CASE_COMMON"
trigger=1
compile_c mesher << 'END'
#include <time.h>
int main(void) {
  volatile double sum = 0;
  for (const time_t start_time = time(0); time(0) < start_time + 6;) sum += 0.37;
}
END
cat > simulate.py << 'END'
import subprocess
import sys
import threading
import time

total = 0.0
while time.process_time() < 2:
    total += 0.37
if sys.argv[1] == "1":
    subprocess.run(["./mesher"])
threading.Event().wait()
END
start_session
start_job 2 python3 simulate.py $trigger
run_tgfs watch --after 3s
expect_status 4
