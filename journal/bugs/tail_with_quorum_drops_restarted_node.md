# Tail with quorum drops restarted node

**Found by** an independent tester (a model), on fefe657.

**Symptom.** With a `quorum`, `tgfs tail -f` never followed a restarted node again.

**Cause.** The open of that one node kept the quorum.

**Fix.** It omits the option.

**Test.** `tests/cases/log_following/tail_with_quorum_drops_restarted_node.sh`.
