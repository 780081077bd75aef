# Recovery uses deleted prefix

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A recovery from a new installation ran the old one's path on the hosts.

**Cause.** Since e07e751 it kept the saved path, also if that was only the default.

**Fix.** It keeps only a path that `--remote-tgfs` gave.

**Test.** `tests/cases/recovery/recovery_uses_deleted_prefix.sh`.
