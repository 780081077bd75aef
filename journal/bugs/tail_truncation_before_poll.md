# Tail truncation before poll

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Lines that were truncated before a poll were lost silently.

**Cause:** The node did not report the truncation.

**Fix:** The batch has `gap=truncation`, and `tail` names the node.

**Test:** `tests/cases/log_following/tail_truncation_before_poll.sh`
