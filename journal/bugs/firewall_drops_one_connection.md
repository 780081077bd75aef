# Firewall drops one connection

**Found by:** the model that fixed `packet_loss_gives_up_healthy_node`, in a review of that fix.

**Symptom:** A read lacked a healthy node whose connection a firewall dropped.

**Cause:** The node first counted as a lost host. With the probes of its host, it was awaited for about 20 s instead.

**Fix:** A connection without an acknowledgment for 3 s is replaced if its host answers probes.

**Test:** `tests/cases/deadlines/firewall_drops_one_connection.sh`
