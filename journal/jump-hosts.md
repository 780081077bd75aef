# Options for the login to a jump host

tgfs ends its logins with `SIGKILL`, so it passes `ControlMaster=no`. For `ProxyJump`, OpenSSH runs a second `ssh`, and passes on only `-F`, `-v` and the further
jumps (`ssh.c`). That one became the master of the jump host.

| option | verdict |
| --- | --- |
| `-F` with a generated file that includes the user's | Not built. It reaches every jump. But it overrides a `-F` in `TGFS_SSH_COMMAND` or in a site's wrapper script, which tgfs cannot see, and each launching host needs the file. |
| `ssh -G`, and then an own `ProxyCommand` | Not built. It doubles the processes of a launch, and repeats OpenSSH's logic. |
| **The options in `argv[0]`** | OpenSSH starts the jump's command line with its `argv[0]`, unquoted, unless that has a slash and is no program. The configuration is read as before, and a wrapper script ignores the name. |

This uses behavior that the manual does not promise; if it ends, the jump is as before. It needs Bash for `exec -a`, and reaches only the last jump, whose own
`argv[0]` is plain. A reconnection that bypasses the master now bypasses the jump host's too, and so fails where that host needs a prompt. The next attempt uses the masters.
