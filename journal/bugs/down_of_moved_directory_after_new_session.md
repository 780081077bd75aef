# Down of moved directory after new session

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** After a new session has started on other hosts at the old path, `down` in the moved directory of a
crashed session resumes nothing, and says so.

**Cause:** Both sessions have the same tag, so the moved directory counts as a copy.

**Fix:** A daemon's tag includes its host, so `down` also uses the shared tag on each host that the new session lacks.
On the other hosts, the new session has taken over the stops.

**Test:** `tests/cases/recovery/down_of_moved_directory_after_new_session.sh`
