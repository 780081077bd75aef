# Unsent write to named group is unknown

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After 17 writes to a named group, a new descriptor's write that never left its front end was `unknown`, not `failed`.

**Cause.** A first write had no lower bound of its number, so any dropped record could be its own.

**Fix.** The open returns one.

**Test.** `tests/cases/reports/unsent_write_to_named_group_is_unknown.sh`.
