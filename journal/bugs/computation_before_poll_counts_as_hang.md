# Computation before poll counts as hang

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `tgfs watch` counted a computation in its first interval as a part of the hang that followed.

**Cause.** Since 6ca3076, a first round without a poll was discarded if the second one was in a poll of the same function.

**Fix.** It is discarded only if it has at most three distinct states.

**Test.** `ThreadTrackerTest.ComputationBeforeTheFirstPollIsProgress`.
