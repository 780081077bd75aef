# Forked child keeps groups

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** They remained until the child exited.

**Cause:** The client only closed its descriptor.

**Fix:** The connecting process shuts the socket down.

**Test:** `tests/cases/named_groups/forked_child_keeps_groups.sh`
