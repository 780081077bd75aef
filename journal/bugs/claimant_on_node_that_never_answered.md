# Claimant on node that never answered

**Found by** the developer (a model) who fixed [a known second claimant](second_claimant_on_silent_node.md).

**Symptom.** `jobs/JOB/RANK/FILE` is complete although a node that has never answered has a second claimant.

**Cause.** The front end has no evidence of that claim.

**Fix.** None. Refusing every rank's single file while any node is missing would let one lost node cost all ranks.

**Test.** `tests/cases/selection/claimant_on_node_that_never_answered.sh`, an expected failure.
