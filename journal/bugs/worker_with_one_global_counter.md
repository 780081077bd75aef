# Worker with one global counter

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A job is `hung` while its main thread is in I/O or a collective, and a worker's only trace is one global
counter.

**Cause.** That is the evidence of a hang beside a heartbeat thread, as in the scenario `read_beside_heartbeat`.

**Fix.** A thread of the program that counts excludes the proof. No observation separates a heartbeat from a worker, so
the scenario `read_beside_heartbeat` changed from a right `hung` to `undetermined`. The new scenario
`read_beside_poller`, whose thread changes nothing, is `hung`.
With that thread also in the ranks that spin in MPICH it was `undetermined`, probably because the library's own counter
looks like a worker's.

**Test.** `tests/cases/false_hung/worker_with_one_global_counter.sh`.
