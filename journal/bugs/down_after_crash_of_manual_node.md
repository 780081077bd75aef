# Down after crash of manual node

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `down` left the ranks of a killed or paused `tgfsd --role node` on its own host stopped.

**Cause.** It found daemons and stop records only by the session tag, which `tgfs up` sets.

**Fix.** `down` finds an unconfirmed daemon by the lock of its incarnation, kills it, and resumes the processes in its record.

**Test.** `tests/cases/recovery/down_after_crash_of_manual_node.sh`, `tests/cases/recovery/down_with_paused_manual_node.sh`.
