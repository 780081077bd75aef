# Kernel errno hangs mount call

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** The caller blocked indefinitely.

**Cause:** The kernel rejects a reply with an errno of 512 or more.

**Fix:** The mount replies `EIO`.

**Test:** `tests/cases/crashes/kernel_errno_hangs_mount_call.sh`
