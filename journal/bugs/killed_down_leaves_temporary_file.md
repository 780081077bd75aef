# Killed down leaves temporary file

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** `shutdown_record.XXXXXX` stays in the session directory. On 2 cores, `signal_at_each_step` once found `key.XXXXXX` after an interrupted `up`.

**Cause.** `write_private_file` uses a random name, and `down` removes only the names that it knows.

**Fix.** The name is `NAME.tgfs.XXXXXX`, unlike a user's `key.backup`, and the end of a session removes such files.

**Test.** `tests/cases/recovery/killed_down_leaves_temporary_file.sh`, `tests/cases/recovery/killed_front_end_leaves_temporary_key.sh`.
