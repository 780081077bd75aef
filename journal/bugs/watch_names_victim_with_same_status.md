# Watch names victim with same status

**Found by** a tester (a model), before ffe5175d.

**Symptom.** After a pause of the node server, `watch` called the lowest of several ranks with one status the first.

**Cause.** The node server published the exits of one `poll` in the order of their keys.

**Fix.** Exits have the order of an `epoll` ready list, and an event says whether it has one.

**Test.** `tests/cases/first_failure/watch_names_victim_with_same_status.sh` and `FailureTrackerTest`.
