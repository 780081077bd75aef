# Packet loss gives up healthy node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With 15% packet loss, a live node was given up after 1.3 s.

**Cause:** About four lost retransmissions counted as a lost host.

**Fix:** While a link retransmits, `HostProber` sends an independent SYN every 100 ms; an answer suspends the count of silence. `TCP_THIN_LINEAR_TIMEOUTS` is meant for lost replies. A longer timeout was rejected, because it delays every lost host.

**Open:** In 5 of 24 runs a node was still given up. The two that were examined had 3 s without an answer to heartbeats. Probably the node's own retransmissions backed off, which its parent cannot see; the linear timeouts may not apply with BBR.

**Test:** `tests/cases/deadlines/packet_loss_gives_up_healthy_node.sh`
