# The lookup of a view's file waited for a hung node

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A read with `timeout=300ms` took 1.2 s on the mount.

**Cause:** The lookup waited a quarter of the default timeout for a second node with the file, even after it had one.

**Fix:** Two nodes decide it. A file that only one node has still waits, because the selector's timeout is not known yet.

**Test:** `tests/cases/deadlines/view_lookup_ignores_timeout.sh`.
