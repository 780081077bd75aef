# A replaced mount gives ENOENT

**Found by** the tester of the core (a model), on d55b0bcb.

**Symptom.** About 16,000 opens of an existing path gave `ENOENT` in three crashes of the mount's process.

**Cause.** The supervisor removed the dead mount before the successor mounted again.

**Fix.** The mount stays, and the successor continues its connection to the kernel. See [mount-replacement.md](../mount-replacement.md).

**Test.** `tests/cases/takeover/replaced_mount_gives_enoent.sh`, and `tests/e2e/test_mount_replacement.py`.
