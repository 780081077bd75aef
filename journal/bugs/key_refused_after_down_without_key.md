# Key refused after down without key

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a `down` that lacked the key, `up --key-file` failed too, so the session could not end.

**Cause.** Only a recovery saved the given key, and a session with a shutdown record is not recovered.

**Fix.** `up` also saves it before it finishes the shutdown.

**Test.** `tests/cases/recovery/key_refused_after_down_without_key.sh`.
