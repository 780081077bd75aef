# Throttled writer is progressing

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The blocked write was `progressing`.

**Cause.** Every wake-up within a transfer call counted as moved data.

**Fix.** A wake-up is no transfer if the call was restarted, if a timer may have caused it on a socket, or if the writer
is throttled and has dirtied no page.

**Test.** `tests/cases/missed_hangs/throttled_writer_is_progressing.sh` and
`ThreadTrackerTest.WakesOfAThrottledWriterAreNoTransfer`.
