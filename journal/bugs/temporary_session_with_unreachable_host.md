# Temporary session with unreachable host

**Found by** a developer (a model), on 5760c04.

**Symptom.** A tool deleted its temporary session although a host had not confirmed the end, so nothing could resume the ranks there.

**Cause.** The cleanup removed the directory after any result of `down`.

**Fix.** It keeps a directory that still has a launch plan, and names the command.

**Test.** `tests/cases/recovery/temporary_session_with_unreachable_host.sh`.
