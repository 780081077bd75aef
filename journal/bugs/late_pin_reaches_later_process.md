# A late node pinned a later process

**Found by:** an independent tester (a model), on 1bb13fe.

**Symptom:** `stop` on an old descriptor of a named group stopped a rank's successor.

**Cause:** A paused node ran the open's request after the open had returned, and stayed a target.

**Fix:** Later requests tell each node that did not answer in time to fail with `ESTALE`.

**Test:** `tests/cases/named_groups/late_pin_reaches_later_process.sh`.
