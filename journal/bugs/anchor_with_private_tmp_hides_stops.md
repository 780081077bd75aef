# Anchor with private tmp hides stops

**Found by** the tester of the launch (a model), on d55b0bcb.

**Symptom.** After the crash of a node server below a tracing anchor, `down` exited with 0 and left its ranks stopped.

**Cause.** The node server had the private `/tmp` and `/dev/shm` of the anchor's job, and the login of `down` those of
the host.

**Fix.** Such a node server keeps a third copy of each row in the `/tmp` of the process that has started it.

**Test.** `tests/cases/launch/anchor_with_private_tmp_hides_stops.sh`.
