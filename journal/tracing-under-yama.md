# Tracing under Yama

## Problem

With `ptrace_scope` 1, a job had to call `prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY)` in its source. Yama's only
narrower grant names a live process and covers its descendants. It survives `execve`, but not `fork`. The node
server does not exist when the job starts.

| option | outcome |
| --- | --- |
| A wrapper that grants to any process | Turns Yama off for the rank. |
| Run the rank in a user namespace | The namespace's owner has `CAP_SYS_PTRACE` in it, so that is just as wide. |
| Grant to the launcher's daemon or to sshd | Every job or login of the user descends from those. |
| Preload a library that grants on request | Adds a thread or a signal handler to the job, and misses static programs. |
| Grant to a small process that later starts the node server | Chosen. |

Only the last was built. `tgfsd` hands its arguments and streams to that anchor, and waits for the result, so
ssh, srun and manual starts needed no change.

A session could start the anchor too, so that either order works. But the anchor must outlive the session while ranks
run, and `tgfs down` and Slurm's step wait for all descendants of a session's reaper. So only ranks start it.

The anchor is started with an empty environment: with the rank's variables, a node server would take it for that rank.
The first version crashed there, because `clearenv` leaves `environ` null.

## The anchor's context

A node server below the anchor inherits the mounts, umask, limits and groups of the first job. An unprivileged process cannot enter its caller's mount
namespace, and a descriptor of the caller's root would not confine absolute links. Refusing every anchor with other mounts would cost all stacks under Slurm's
`job_container` and in Apptainer. So only an export with another tree there, or a writable one with another group, makes the node server run without the grant.

No design keeps other programs of the user from the ranks. The anchor must serve a session that does not exist yet, so it can hold no secret that the user's
other programs cannot read, and a session without plug-ins still reads memory through `core`.
