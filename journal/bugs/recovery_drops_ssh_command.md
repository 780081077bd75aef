# Recovery drops ssh command

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** A recovery without `TGFS_SSH_COMMAND` replaced the session's ssh command, so `down` could not log in.

**Cause.** The request's defaults replaced the saved remote settings.

**Fix.** Only a given `--ssh-command` or `--remote-tgfs` replaces the saved one. An upgrade also replaces the path.

**Test.** `tests/cases/recovery/recovery_drops_ssh_command.sh`.
