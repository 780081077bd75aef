# Large file fails on slow ssh link

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** At 10 Mbit/s, `--gather` and `read_bytes` of a few MiB always timed out.

**Cause.** They read fixed blocks of 2 and 8 MiB, each within 5 s.

**Fix.** `BlockSizer` starts at 128 KiB, and keeps a read near one second.

**Test.** `tests/cases/remote_clients/large_file_fails_on_slow_ssh_link.sh`.
