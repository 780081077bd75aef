# Remote tail never recovers from backlog

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** On a link of 4 Mbit/s, a burst on 32 nodes ended the output of `tgfs tail -f`.

**Cause.** The poll exceeded its timeout, and each retry was as large.

**Fix.** A remote poll takes at most 1 MiB. A link below 2 Mbit/s needs a longer `--timeout`.

**Test.** `tests/cases/log_following/remote_tail_never_recovers_from_backlog.sh`.
