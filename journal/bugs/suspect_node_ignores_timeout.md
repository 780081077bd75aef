# Suspect node ignores timeout

**Found by** the tester of absent members (a model), on d55b0bcb.

**Symptom.** A read with `timeout=60s` skipped a node that had been paused for 6 s, and resumed 2 s later.

**Cause.** Every operation skipped every suspect node.

**Fix.** The failure detector keeps the times of its verdicts. An open, read or listing awaits a suspect node until that
has been unresponsive for as long as its `timeout` allows. A write still skips it.

**Test.** `cases/absent_members/suspect_node_ignores_timeout.sh`, `LongTimeoutAwaitsASuspectNodeOnce`
