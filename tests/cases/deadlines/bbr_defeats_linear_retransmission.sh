#!/bin/bash
# The host's default congestion control is BBR, if the kernel has it. The local links of a session replace it, because its
# retransmissions back off exponentially. packet_loss_gives_up_healthy_node shows the effect. With trigger=0 the default is Reno.
# user: root
. "$CASE_COMMON"
trigger=1
algorithm=reno
if ((trigger)) && grep -qsw bbr /proc/sys/net/ipv4/tcp_allowed_congestion_control; then algorithm=bbr; fi
echo $algorithm > /proc/sys/net/ipv4/tcp_congestion_control
start_session --simulate 2 --ranks-per-node 1
run_command ss -tni state established
expect_output '\<(cubic|reno)\>'
