# Recovery drops ssh command

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A recovery without `TGFS_SSH_COMMAND` replaced the session's ssh command, so `down` could not log in.

**Cause.** The request's defaults replaced the saved remote settings.

**Fix.** A default replaces neither the saved ssh command nor a `--remote-tgfs`.

**Test.** `tests/cases/recovery/recovery_drops_ssh_command.sh`.
