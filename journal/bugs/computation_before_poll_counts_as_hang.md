# Computation before poll counts as hang

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `tgfs watch` counted a computation in its first interval as a part of the hang that followed.

**Cause.** Since 6ca3076, a first round without a poll was discarded if the second one was in a poll of the same function.

**Fix.** It is discarded only if it has at most three distinct states. A thread that has only computed in the rounds
before its first poll gets no proof in that observation. Otherwise those samples made it busy, and a busy thread needs a
recurrence only from the first half of the observation. That rule remains for a loop without a poll.

**Test.** `ThreadTrackerTest.ComputationBeforeTheFirstPollIsProgress`.
