#!/bin/bash
# A script runs `torchrun A; exec torchrun B`. Bash also executes the last command of `bash -c 'torchrun A; torchrun B'`
# in its own process, which is older than a credential for A. That credential must open nothing of B. With trigger=0 the
# shell forks the second torchrun.
. "$CASE_COMMON"
trigger=1
cat > torchrun << 'END'
#!/usr/bin/python3
import os, subprocess, sys
variables = dict(os.environ, MASTER_ADDR="head", MASTER_PORT="29500", WORLD_SIZE="1", RANK="0", LOCAL_RANK="0",
                 TORCHELASTIC_RUN_ID="none", TORCHELASTIC_RESTART_COUNT="0", TOKEN=sys.argv[1],
                 TORCHELASTIC_ERROR_FILE=f"/tmp/torchelastic_{sys.argv[1]}/error.json")
subprocess.run([sys.executable, "-c", "import time; time.sleep(600)"], env=variables)
END
chmod +x torchrun
job=torch-head-29500
token_path=jobs/$job/@all:field=TOKEN/environment
has_token() { [[ $(tgfs "${@:2}" read "$token_path" 2>&1) == *$1* ]]; }
script='./torchrun shared; ./torchrun private'
((trigger)) || script+='; true'
start_session
start_process bash -c "$script"
wait_until has_token shared
run_tgfs share --job "$job" --expires 1h --allow environment -o guest.tgfs
has_token shared --connect guest.tgfs || fail_case 'expected the guest to read the shared run'
sleep 0.1
tgfs write "jobs/$job/@all/ctl" kill
wait_until has_token private
run_tgfs --connect guest.tgfs read "$token_path"
reject_output private
