# Altered srun streams

**Found by** a review of the code of 5760c04 by a model.

**Symptom.** Whoever could alter srun's streams could get the session key, or change the daemons' options.

**Cause.** Neither the public keys nor the request were authenticated.

**Fix.** Each step gets a secret in its environment, as a MUNGE credential for this user where `munge` works. Greetings
and the agents' input have an HMAC. Cost: one `munge` for each step, and one `unmunge` on each host. Without MUNGE,
someone who also reads Slurm's launch message learns the secret.

**Test.** `tests/cases/permissions/altered_srun_streams.sh`.
