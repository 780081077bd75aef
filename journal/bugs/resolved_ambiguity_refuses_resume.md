# Resolved ambiguity refuses resume

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A rank that a view had found ambiguous, and later unique, was ambiguous again after the loss of a node.

**Cause.** The open of a view added to the history of claims, but never removed from it.

**Fix.** It removes a rank with one claimant once all of the claiming nodes have answered.

**Test.** `tests/cases/selection/resolved_ambiguity_refuses_resume.sh`.
