# Daemon logs

**Problem.** A daemon that ssh or srun started sent its diagnostics to `/dev/null`, and no daemon recorded why it
suspected or bypassed another. The options below were chosen by reasoning; only the last was built.

| option | verdict |
| --- | --- |
| syslog or the journal | Users of a compute node can rarely read it, and `syslog` blocks when the socket is full |
| A `write` on the event loop | A home directory on a hung NFS server then stops the daemon, exactly when it is needed |
| Events sent up the tree | A fan-in at the front end, and the events of a partition never arrive |
| Only memory | Lost with the crash that it should explain |
| Memory, and a file that a short-lived thread writes | Chosen |

The thread ends after 20 ms without an event, so an idle daemon has no extra task. A simulated node server has no
file: 16,000 more threads during a launch would reach `pid_max`. Its relays have files.

The protocol calls `log_event`, which reaches the log through one global pointer, and makes no system call of its
own. Passing a logger through `Environment` would not have reached the providers' worker threads.

A relay serves no files, and giving it some would have made it a target of operations. Its host's node server
presents the log directory instead, through the code of exports, which already handles a hung file system.

`tgfs up --simulate 8000`, alternately on a heavily loaded machine, took 11.8, 6.6 and 3.5 s at c328a07, and 9.4, 5.5
and 3.7 s with logs and the other changes since. That shows no large cost, and is too noisy for more.
