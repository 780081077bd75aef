# Near node shrinks fetch window

**Found by** an independent tester (a model), on e07e751.

**Symptom.** Beside a node on the front end's host, 3 MiB from each of four nodes 300 ms away timed out.

**Cause.** [The window](large_read_fails_other_clients_resume.md) took each batch that was slower than the near node's
for a queued one.

**Fix.** The baseline is at least the front end's longest round trip, and is measured again at the smallest window. The
first window is larger by 256 KiB for each 100 ms of that round trip.

**Test.** `NearNodeLeavesTheWindowOfDistantNodesOpen`.
