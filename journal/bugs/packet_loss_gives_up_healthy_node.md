# Packet loss gives up healthy node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With 15% packet loss, a live node was given up after 1.3 s.

**Cause:** About four lost retransmissions counted as a lost host.

**Fix:** While a link retransmits, `HostProber` sends an independent SYN every 100 ms; an answer suspends the count of silence. `TCP_THIN_LINEAR_TIMEOUTS` is meant for lost replies. A longer timeout was rejected, because it delays every lost host.

**Second cause:** Linux applies the linear timeouts only after the initial slow start, which BBR never leaves on such a link. In runs of 60 s, 7 of 12 lost a node with BBR, and 0 of 12 with Reno. With BBR replaced on local links, 3 of 24 runs lost one, but [that was undone](large_read_on_lossy_link_times_out.md). Replacing it on every link halved the throughput over 300 ms, and made a `resume` beside a large read fail.

**Open:** A node is still given up if all retransmissions of 3 s are lost, or if it gets no CPU time for 3 s. Its parent cannot tell either from a hung node server, for which no operation may wait longer.

**Test:** `tests/cases/deadlines/packet_loss_gives_up_healthy_node.sh` drops random packets, so it may fail.
