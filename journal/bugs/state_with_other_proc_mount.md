# State with other proc mount

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A stopped rank was `running` while a session with another mount of `/proc` read it.

**Cause.** The wake-up mark was a lock on an inode of one mount.

**Fix.** The lock is on the PID namespace's inode.

**Test.** `tests/cases/read_effects/state_with_other_proc_mount.sh`.
