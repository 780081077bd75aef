# Large read on remote mount fails resume

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** On a mount over a link of 8 Mbit/s, one program's large read made another's `resume` time out.

**Cause.** Responses share one stream, and the mount asked for 8 MiB at once.

**Fix.** Over a tunnel or a standby, it asks for what the link has carried in 250 ms, and at least 256 KiB. A large result thus takes up to three more round trips at first.

**Test.** `tests/cases/remote_clients/large_read_on_remote_mount_fails_resume.sh`.
