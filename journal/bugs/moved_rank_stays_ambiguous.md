# Moved rank stays ambiguous

**Found by** the simulator's seed 2482, before 8e5e3ad.

**Symptom.** An open sees a rank on two nodes because it moves meanwhile. While the old node is missing, later opens name the
healthy rank as missing with `ENOTUNIQ`.

**Cause.** The front end cannot tell that from two live claims, for which a member would be a guess.

**Fix.** None. The checker first excused any rank whose exit fell into any open, for good. It now requires that an open reported
both claims, that none has resolved them since, and that this one names the missing node. That showed, in seed 40535, that the
model's job had no name, so that the simulator never ran the code that ends an ambiguity.

**Test.** `RankThatMovedDuringAnOpenIsAMemberWhileItsOldNodeIsMissing` has the expected failure.
