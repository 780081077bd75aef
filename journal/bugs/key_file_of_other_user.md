# Key file of other user

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A session of root accepts a key file that another user owns.

**Cause.** `runtime/session/session_key.cpp` checks the mode but not the owner.

**Fix.** `load_key` checks the owner and the mode of the descriptor that it then reads.

**Test.** `tests/cases/permissions/key_file_of_other_user.sh`.
