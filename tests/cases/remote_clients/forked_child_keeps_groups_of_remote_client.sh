#!/bin/bash
# A client on `ssh://` has a temporary group and a lease on an open `ctl`, forks a worker that never uses tgfs, and is
# killed. A client's death closes its files and releases its groups. They stay as long as the worker lives, so `release`
# cannot end the lease either. With trigger=0 the client is local.
trigger=1
. "$CASE_COMMON"
use_mock_ssh same_host
start_session --simulate 2 --ranks-per-node 2
address=$TGFS_SESSION
if ((trigger)); then address=ssh://login; fi
cat > client.py << 'END'
import multiprocessing, os, signal, sys, time, tgfs
with tgfs.Session(sys.argv[1]) as session, session.create_group("jobs/sim/@all") as group:
    control = session.open(f"{group}/@all/ctl", os.O_RDWR)
    print(control.write("stop_for 10m"), flush=True)
    multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,)).start()
    os.kill(os.getpid(), signal.SIGKILL)
END
run_command python3 client.py "$address"
expect_output '^complete'
has_no_group() { [[ -z $(tgfs ls groups) ]]; }
poll_until 10 has_no_group || true
run_tgfs write jobs/sim/@all/ctl release
expect_equal "groups 10 s after the client's death (release: $output)" '' "$(tgfs ls groups)"
