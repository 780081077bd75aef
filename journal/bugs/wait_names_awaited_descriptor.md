# Wait names awaited descriptor

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** In `wait`, a `connect` to a full local backlog had `peer: other host`, a `splice` into a full pipe was
`file`, and a `select` for exceptional conditions was `signal`.

**Cause.** A socket without a local peer counted as remote. Only the first descriptor of `splice` and `sendfile`, and
two sets of `select`, were read.

**Fix.** A local address is not remote, and all these descriptors are read.

**Test.** `tests/cases/values/wait_names_awaited_descriptor.sh`.
