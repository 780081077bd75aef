#!/bin/bash
# A descriptor stays writable after it has made its files read-only, as in `tar x` and std::filesystem::copy_file. A failed
# fchmod of another user's file empties no member. With trigger=0 the mode stays writable.
# user: root
. "$CASE_COMMON"
trigger=1
mkdir -p hosts/sim{0,1}
echo old | tee hosts/sim{0,1}/{own,other} > /dev/null
chmod 666 hosts/sim{0,1}/other
chown nobody hosts/sim{0,1}/other
# Without these, root has the rights of any other user.
as_user=(setpriv '--bounding-set=-dac_override,-dac_read_search,-fowner' --inh-caps=-all)
start_mounted_session --simulate 2 --export 'data=hosts/{node}:rw'
mode=$((trigger ? 444 : 644))
run_command python3 - $mode << 'END'
import contextlib, os, sys
descriptor = os.open("mnt/nodes/@all/files/data/own", os.O_WRONLY | os.O_TRUNC)
os.fchmod(descriptor, int(sys.argv[1], 8))
os.write(descriptor, b"new\n")
os.close(descriptor)
with contextlib.suppress(OSError), open("mnt/nodes/@all/files/data/other", "w") as file:
    os.fchmod(file.fileno(), 0o600)
os.stat("mnt/nodes/@all/files/data/other")
END
expect_status 0
expect_equal modes "$mode $mode 666 666" "$(stat -c %a hosts/sim?/own hosts/sim?/other | xargs)"
expect_equal contents 'new new old old' "$(cat hosts/sim?/own hosts/sim?/other | xargs)"
