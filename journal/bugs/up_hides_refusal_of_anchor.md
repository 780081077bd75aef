# Up hides refusal of anchor

**Found by** a reviewing tester (a model), in a fix for d55b0bcb.

**Symptom.** A node server ran without the Yama grant, and nobody saw its warning.

**Cause.** `tgfs up` drops the messages of a daemon that becomes ready.

**Fix.** The node server also logs the warning.

**Test.** `tests/cases/launch/up_hides_refusal_of_anchor.sh`.
