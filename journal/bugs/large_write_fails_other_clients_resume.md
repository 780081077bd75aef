# Large write fails other clients resume

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Large writes on a slow link made another client's `resume` miss healthy nodes.

**Cause:** Retransmissions counted as a lost host.

**Fix:** As for `large_write_on_slow_link_loses_nodes` and `packet_loss_gives_up_healthy_node`.

**Test:** `tests/cases/deadlines/large_write_fails_other_clients_resume.sh`
