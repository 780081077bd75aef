# Monitor of script hides pool hang

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** The hang of a multiprocessing pool was `undetermined` beside a monitor of the rank's script, a monitoring
step, or a detached process in its directory.

**Cause.** Since 3dfa1a4, unconnected commands counted beside a wait for the rank's own pipe, or a worker's wait for a
semaphore.

**Fix.** They are ignored for these waits. An endless loop of sleeps has the evidence of a poll for a file, and stays
`undetermined` beside them.

**Test.** `tests/cases/missed_hangs/monitor_of_script_hides_pool_hang.sh`,
`tests/cases/missed_hangs/monitor_step_hides_hang_from_watch.sh`,
`tests/cases/missed_hangs/unrelated_process_in_directory_hides_hang.sh`.
