# Login takes settings of user

**Found by** a model that compared tgfs with OpenSSH's source, on d55b0bcb.

**Symptom.** A host entry with `RemoteCommand` failed each login. A tunnel took the user's forwarded ports, and ran the
`LocalCommand`.

**Cause.** ssh applies them to every login unless options override them.

**Fix.** `add_ssh_options` overrides them. Only a launch keeps `ForwardAgent`, because its hosts log in to further
hosts.

**Test.** `tests/cases/remote_clients/login_takes_settings_of_user.sh`.
