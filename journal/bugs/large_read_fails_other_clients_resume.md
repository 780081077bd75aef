# Large read fails other clients resume

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Over 10 Mbit/s, `resume` misses healthy nodes while another client reads 16 MiB.

**Cause.** The fetch window is 8 MiB whatever the link's rate, and replies queue behind it.

**Fix.** None. Not attempted, for lack of time: the window would have to follow the measured rate.

**Test.** `tests/cases/deadlines/large_read_fails_other_clients_resume.sh`, an expected failure.
