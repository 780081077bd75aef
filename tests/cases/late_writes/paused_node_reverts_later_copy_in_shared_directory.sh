#!/bin/bash
# Two nodes share a directory. A replacement returns with a paused node server as `unknown`. `tgfs cp` then installs a
# newer version through the other node, with exit status 0. When the paused one resumes, its write, which has long
# returned, must not put the older version back. With trigger=0 it resumes before the copy.
. "$CASE_COMMON"
trigger=1
mkdir shared
echo 'version 0' > shared/app.conf
start_session --simulate 2 --export "data=$PWD/shared:rw"
node_pid=$(get_daemon_pid sim1)
run_command python3 - "$node_pid" << 'END'
import os, signal, sys, tgfs
with tgfs.Session() as session:
    file = session.open("nodes/@all/files/data/app.conf", os.O_RDWR | os.O_TRUNC)
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    try:
        file.write(b"version 1\n")
    except OSError as error:
        print(error)
END
expect_status 0
if ((!trigger)); then kill -CONT "$node_pid"; sleep 2; fi
echo 'version 2' > app.conf
run_tgfs cp -w sim0 app.conf data/
expect_status 0
sleep 3
kill -CONT "$node_pid"
sleep 2
expect_equal content 'version 2' "$(< shared/app.conf)"
