# Ssh cases run bashrc of machine

**Found by** a whole run of CI.

**Symptom.** From one moment on, the cases and the model that log in through sshd ran into their timeouts.

**Cause.** The shell of each login ran the machine's `/root/.bashrc`, and with it `pyenv rehash`. Its lock file had
stayed, presumably because a case had powered off a host during a login. Every later login of every case waited a minute
for it.

**Fix.** A case's mount namespace has an empty `.bashrc`.

**Test.** The cases of `session_lifecycle`, while `/root/.pyenv/shims/.pyenv-shim` exists
