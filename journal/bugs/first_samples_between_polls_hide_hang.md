# First samples between polls hide a hang

**Found by** a CI run under load, on 3b927b1.

**Symptom.** `test_mpi_job[stopped_beside_event_loops-openmpi]` was `undetermined`, with `activity: advances` for one poller.

**Cause.** A thread without a core does not move between the samples of a round. If the first round finds it between two polls, later samples are rarely at that instruction, so it seems to have left its loop.

**Fix.** If the second round starts in a poll that the same function has called, the comparison of frames starts with that round. The counters of the first round still count.

**Test.** `ThreadTrackerTest.FirstRoundBetweenPollsIsNoProgress`.
