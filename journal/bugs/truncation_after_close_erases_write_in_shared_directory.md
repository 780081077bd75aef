# Truncation after close erases write in shared directory

**Found by** the tester of the files (a model), on d55b0bcb.

**Symptom.** A paused node applied the truncation of a closed file after a later write through another node.

**Cause.** The node did not count the time that the request had spent in its socket.

**Fix.** The node checks [the write's expiry](../write-expiry.md), and later opens of the name wait until then.

**Test.** `tests/cases/late_writes/truncation_after_close_erases_write_in_shared_directory.sh`.
