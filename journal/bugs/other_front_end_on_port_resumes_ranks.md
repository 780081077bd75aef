# Other front end on port resumes ranks

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash, another session on the same port makes the node servers resume their ranks and exit.

**Cause.** A rejected key ends a daemon also after its first join.

**Fix.** A daemon that was admitted once keeps trying until its orphan timeout. That alone (e07e751) had been undone: the orphan
kept its hold, so `down` of a new session with the same address and node name left the rank stopped
(`orphan_with_other_key_blocks_down`). Such a node server has the orphan's stop record, and now kills the orphan and adopts its stops.

A front end of another release still ends the daemon, which [`down` after an upgrade](down_after_upgrade_of_front_end_only_session.md) needs.

**Test.** `tests/cases/recovery/other_front_end_on_port_resumes_ranks.sh`.
