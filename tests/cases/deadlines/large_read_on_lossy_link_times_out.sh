#!/bin/bash
# A link with a round trip of 4 ms keeps the host's congestion control, which is BBR if the kernel has it. With 1% packet loss,
# CUBIC would be too slow for a large read. With trigger=0 the round trip is 24 ms.
# user: root
. "$CASE_COMMON"
trigger=1
algorithm=reno
if grep -qsw bbr /proc/sys/net/ipv4/tcp_allowed_congestion_control; then algorithm=bbr; fi
echo $algorithm > /proc/sys/net/ipv4/tcp_congestion_control
start_remote_host "$((trigger ? 2 : 12))e-3" 12500000
(umask 077; python3 -c 'import os; print(os.urandom(32).hex())' > key)
tgfsd --role front_end --listen 10.0.0.1:7000 --key-file key --detach
"${on_host[@]}" tgfsd --role simulation --simulate 1 --join 10.0.0.1:7000 --key-file key --detach
tgfs status --wait 30s > /dev/null
run_command ss -tni state established
expect_output "\<$algorithm\>"
