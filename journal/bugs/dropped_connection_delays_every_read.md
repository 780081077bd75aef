# Dropped connection delays every read

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After a firewall dropped one connection, every read waited for its whole timeout for 15 s.

**Cause:** The host answered probes, so the link counted as congested.

**Fix:** As for `firewall_drops_one_connection`. That alone failed 78 of 80 runs on a later build: if the node also has
unacknowledged data, its retransmissions renew `tcpi_last_ack_recv`. Four consecutive timeouts now replace the connection too.

**Test:** `tests/cases/deadlines/dropped_connection_delays_every_read.sh`
