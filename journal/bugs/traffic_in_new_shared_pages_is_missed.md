# Traffic in new shared pages is missed

**Found by** a CI run under load, on c531c7d.

**Symptom.** `test_mpi_job_without_perf[global_step_counter-openmpi]` was `undetermined`, with `traffic: little`.

**Cause.** `PageSample` selected its pages once, among the resident ones. After its first messages to a peer, Open MPI sends through other pages, and a job on contended cores can reach that point during the observation.

**Fix.** While shared memory has changed but not yet repeatedly, each round adds the shared pages that have become resident, up to 2,048 pages in all.

**Test.** `PageSampleTest.FollowsTrafficToPagesThatBecomeResident`.
