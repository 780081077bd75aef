#!/bin/bash
# A rank leaves a CPU-bound command in the background, without the launcher's variables, and reads a pipe whose other
# end only that command holds. The command computes, so the job is not `hung`. With trigger=0 it inherits the variables.
. "$CASE_COMMON"
trigger=1
cat > program.py << 'END'
import os, subprocess, sys
environment = {"PATH": os.environ["PATH"]} if sys.argv[1] == "1" else None
shell = subprocess.Popen("sha256sum /dev/zero &", shell=True, env=environment, stdout=subprocess.PIPE)
shell.wait()
open("ready", "w").close()
shell.stdout.read()
END
start_job 1 python3 program.py "$trigger"
wait_until has_files 1 ready
run_tgfs diagnose
expect_output '^(progressing|undetermined)'
