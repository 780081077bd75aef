# Up after directory deletion

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After `rm -r SESSION; tgfs up`, the old front end unlinks the new session's socket.

**Cause.** `vfs/socket/client_server.cpp` unlinks by path.

**Fix.** The front end unlinks the path only if it still names its own socket, and `up` waits for the old front end.

**Test.** `tests/cases/recovery/up_after_directory_deletion.sh`.
