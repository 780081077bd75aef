# Diagnosis of many threads exceeds node memory

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A diagnosis of 64 ranks with 64 deep threads took the node server to over 400 MiB.

**Cause.** All ranks kept their samples outside the budget until the names arrived, and any number of workers sampled at
once.

**Fix.** Waiting samples are reserved. A rank that does not fit starts again in the next round, when the names are
known. That alone left 335 MiB. The rounds in progress also share 48 MiB, for which a process with over 8 threads waits
up to 2 s. The case now peaks at 182 MiB, and at 221 MiB if all threads keep waking.

**Test.** `tests/cases/overload/diagnosis_of_many_threads_exceeds_node_memory.sh`.
