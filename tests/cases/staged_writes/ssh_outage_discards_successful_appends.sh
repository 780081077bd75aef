#!/bin/bash
# A program appends lines to a group through an `ssh://` mount, and 100 writes succeed. The network is then down for 7
# s, so the next write times out. Files stay open through an outage, and the appends that have succeeded are committed
# after a failure. The close, 10 s later, discards all 100 lines on
# every node. With trigger=0 the outage takes 1 s.
# user: root
trigger=1
. "$CASE_COMMON"
mkdir -p hosts/sim{0,1} mnt
start_session --simulate 2 --export "data=$PWD/hosts/{node}:rw"
cat > client_ssh << END
#!/bin/bash
while [[ \$1 == -* ]]; do [[ \$1 == -[lop] ]] && shift; shift; done
[[ -e $PWD/offline ]] && exit 255
echo \$\$ > $PWD/ssh_pid
exec sh -c "\${*:2}"
END
chmod +x client_ssh
TGFS_SSH_COMMAND=$PWD/client_ssh run_tgfs --connect ssh://login mount mnt
expect_status 0
cat > client.py << 'END'
import os, signal, sys, threading, time
descriptor = os.open("mnt/nodes/@all/files/data/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for index in range(100):
    os.write(descriptor, b"confirmed %d\n" % index)
open("offline", "w").close()
os.kill(int(open("ssh_pid").read()), signal.SIGKILL)
threading.Timer(int(sys.argv[1]), os.unlink, ["offline"]).start()
for call in (lambda: os.write(descriptor, b"pending\n"), lambda: time.sleep(10), lambda: os.close(descriptor)):
    try:
        call()
    except OSError as error:
        print(error)
END
run_command python3 client.py $((trigger ? 7 : 1))
sleep 2
expect_equal 'confirmed lines on the two nodes' 200 "$(cat hosts/*/log | grep -c confirmed || true)"
