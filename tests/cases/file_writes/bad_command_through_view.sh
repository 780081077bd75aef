#!/bin/bash
# A bad `ctl` command through a view fails with EINVAL, reaches no member, and does not block the descriptor.
. "$CASE_COMMON"
trigger=1

printf '[views.ranks]\nsubtree = "jobs/sim"\n' > views.toml
start_session --simulate 2 --views views.toml
directory=jobs/sim
((!trigger)) || directory=views/ranks

run_command python3 - "$directory/@all/ctl" << 'END'
import errno, os, sys, tgfs
with tgfs.Session() as session, session.open_file(sys.argv[1], os.O_WRONLY) as control:
    for command in ("stop", "resmue", "resume"):
        try:
            control.write_bytes(command.encode())
            print(command, "ok")
        except OSError as error:
            print(command, errno.errorcode[error.errno])
END
expect_equal 'outcomes' 'stop ok resmue EINVAL resume ok' "$(xargs <<< "$output")"
