# Large read fails other clients resume

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** Over 10 Mbit/s, `resume` misses healthy nodes while another client reads 16 MiB.

**Cause.** The fetch window is 8 MiB whatever the link's rate, and replies queue behind it.

**Fix.** Each read also has its own window. It starts at 256 KiB, doubles in each round trip, and shrinks when a batch
takes 250 ms longer than the read's fastest. A late holder gets no further parts meanwhile, so a hung one cannot take
the small window. Cost: up to five more round trips for a read with more than 256 KiB of new contents.

**Test.** `tests/cases/deadlines/large_read_fails_other_clients_resume.sh`.
