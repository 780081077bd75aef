# Upgrade recovery forgets manual node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** After the recovery of a `--front-end-only --hosts` session of 0.3.0, `down` exited with status 0 although a
crashed node server had left a rank stopped.

**Cause.** Since 6da30c7, a recovery without a usable roster saved its hosts as inherited only if it had a launcher.

**Fix.** It saves any hosts, so `down` names those that have not joined again.

**Test.** `tests/cases/recovery/upgrade_recovery_forgets_manual_node.sh`.
