#!/bin/bash
# A client leaks descriptors of `ctl`, descriptors of `log` that it has read, or named groups, until it is refused.
# Another client's `resume` still works. With trigger=0 the client leaks descriptors of `stack`.
trigger=1
. "$CASE_COMMON"
cat > client.py << 'END'
import contextlib, os, subprocess, sys
import tgfs
kind = sys.argv[1]
session = tgfs.Session()
resources = contextlib.ExitStack()
with contextlib.suppress(OSError):
    for count in range(20000):
        if kind == "group":
            resources.enter_context(session.create_group("jobs/sim/@all"))
        elif kind == "log":
            resources.enter_context(session.open_file("log")).read_bytes()
        else:
            resources.enter_context(session.open_file(f"jobs/sim/@all/{kind}", os.O_RDWR if kind == "ctl" else os.O_RDONLY))
resume = subprocess.run(["tgfs", "write", "jobs/sim/@all/ctl", "resume"])
print(f"{count} of kind {kind}", flush=True)
os._exit(resume.returncode)
END
kinds=(stack)
if ((trigger)); then kinds=(ctl log group); fi
failed_kinds=()
for kind in "${kinds[@]}"; do
  if [[ $kind == log ]]; then start_session --simulate 200; else start_session --simulate 2 --ranks-per-node 256; fi
  run_command python3 client.py "$kind"
  ((exit_status == 0)) || failed_kinds+=("$kind")
  run_tgfs down
done
expect_equal 'leaked resources after which resume failed' '' "${failed_kinds[*]}"
