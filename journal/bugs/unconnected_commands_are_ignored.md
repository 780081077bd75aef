# Unconnected commands are ignored

**Found by** a developer (a model), on fefe657, and three triggers by an independent tester (a model).

**Symptom.** A job was `hung` while a mostly idle driver, its child, a command of the rank's script, or a command that
had left the rank's variables and session worked for it.

**Cause.** These were observed only with a recognized channel, and each further kind of channel needed a rule. The rule
for sockets also hid loops below any driver with a socket.

**Fix.** All are observed, as unconnected commands, and the ranks' waits decide whether they count: not for a busy loop
without system calls, or a wait for ranks, another host or an open file. A detached command is recognized by its cgroup
and its output or directory. A further thread that awaits a connection or event now counts as one that awaits a pipe
does. Cost: a hang in another wait, such as a poll for a file, is `undetermined` beside an active monitor of the rank's
script; it has the evidence of a job that awaits a copy. Not fixed: a detached command that changes its output and
directory too has nothing left that tells it from any other daemon of the login session. A busy loop that awaits the
signal of an unconnected command has the evidence of polling_driver_hides_loop.md, because MPICH handles a signal too.

**Test.** `tests/cases/false_hung/detached_background_command.sh`,
`tests/cases/false_hung/idle_driver_without_channel.sh`,
`tests/cases/false_hung/idle_script_command_without_channel.sh`,
`tests/cases/false_hung/child_of_driver_copies_input.sh`, `tests/cases/false_hung/driver_with_fifo_copies_input.sh`,
`tests/cases/false_hung/thread_awaits_connection_of_background_command.sh`,
`tests/cases/missed_hangs/unrelated_socket_of_driver_hides_loop.sh`,
`tests/cases/missed_hangs/loop_beside_monitor_of_script.sh`.
