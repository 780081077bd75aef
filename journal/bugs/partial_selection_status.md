# A partial selection ended with status 0

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** `tgfs write groups/NAME/select` reported success although a node was missing.

**Cause:** `select` had no notion of a partial outcome, and `tgfs write` asked only for that of a group write.

**Fix:** `select` is incomplete while its group has anything undecided, and `tgfs write` returns 3.

**Test:** `tests/cases/named_groups/partial_selection_status.sh`.
