# Short send on standard output

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** Without perf events, a read shortens a blocking `send` on the descriptors 0 to 2.

**Cause.** `TransferHistory` skips them, because launchers make them sockets.

**Fix.** None yet.

**Test.** `tests/cases/read_effects/short_send_on_standard_output.sh`.
