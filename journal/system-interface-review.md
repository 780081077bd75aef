# Review of the system interfaces

A reading of `src/{fuse,namespace,server,process,unwind,transport,session,daemon,files,launch}` for wrong
assumptions about the kernel, libfuse, glibc, OpenSSL and Slurm. Everything ran on one recent kernel, with
libfuse 3.14 and Debian 12's Slurm. No older kernel was booted. Of the upstream sources, only
`fuse_req_interrupt_func` and `fuse_reverse_inval_inode` were read again; the rest was checked by experiment
where this page says so, and otherwise by reading tgfs's code.

## Faults that were reproduced and fixed

Each has a regression test.

| assumption | what happened | fix |
| --- | --- | --- |
| A directory given as `--session` is ours. | `tgfs down` and a failed `tgfs up` removed the user's files `key` and `roster`. | A marker file. A directory with such a file and no marker is refused. |
| A truncation is a replacement with empty content. | After a log was emptied, its writer appended to a removed inode. | `O_TRUNC` on the same inode. |
| An interrupt callback may answer its request. | If the signal came first, as during a deferred lookup, `fuse_req_interrupt_func` calls the callback and then unlocks the freed request. With `glibc.malloc.perturb`, the front end crashed. | The callback only records the request; a timer answers. |
| `FUSE_INTERRUPT` means that the caller cancels. | The kernel sends it for any signal and does not restart the call. A stop, `SIGCHLD` or `SIGPROF` failed a read with `EINTR`. | The pending signals in `/proc/TID/status` decide. They are polled, because a second signal sends no second interrupt. |
| The mode of `FUSE_CREATE` is irrelevant. | `umask 077; echo secret > FILE` made a file with mode 0644. | The mode travels with the write. |
| Device and inode in `/proc/PID/maps` identify a file. | On an overlayfs of two file systems, one program was unwound with another's tables. | The path is part of the cache key. |
| `O_PATH` resolves like any open. | It triggers no automount: the directory listed 0 entries instead of 46. | A directory on a non-local file system is opened again with `O_DIRECTORY`. |
| An unmount detaches our own mount. | With two sessions on one directory, `down` detached the other session's and left a dead mount. | The second mount is refused. |
| The PID from `F_GETLK` is local. | `down` treated a lock holder that was no front end as one to kill. A local process stood in for a holder on another host. | `down` refuses unless the holder is a local `tgfsd`. |
| Only `SIGSTOP` stops a process. | `signal TSTP` outlasted `tgfs down`. | All four stop signals are recorded. |
| Only `SIGTERM` and `SIGINT` end a daemon. | `SIGHUP` left processes stopped. `SIGXFSZ` killed a node server under `ulimit -f`. | The first is handled, the second ignored. |
| Descriptors 0 to 2 are open. | `tgfsd --detach <&-` never noticed the deletion of its directory. | They are opened at the start. |
| The list of calls to restart after a ptrace stop is complete. | Reading `registers` failed the target's `connect`. | Adds it, and by analogy, without a test, `sendfile`, `splice`, `preadv2`, `pwritev2` and `io_uring_enter`. |
| srun obeys only its arguments. | `SLURM_GPUS_PER_TASK`, `SRUN_CPUS_PER_TASK`, `SLURM_EXACT`, `SLURM_LABELIO` and `SLURM_STDOUTMODE` each failed the launch. | A step in an existing job gets only the variables that locate the cluster. |
| pidfd calls exist. | With `ENOSYS` for the system calls after Linux 5.0 (a seccomp filter), `stop` failed. | `kill`, after a check of the pinned `/proc` directory. |
| Static linking leaves any glibc sufficient. | `_dl_find_object` and `arc4random`, from the static C++ runtime, required glibc 2.36. | Both are avoided; the programs load on 2.34. A shared libgcc would have added a dependency. |

One race was found by reading: a worker thread could apply a stop after the final resume. Such a stop now fails.

## Known limits

- glibc 2.28 (RHEL 8) cannot load the programs, and the source uses `closefrom` of 2.34. Such hosts need a container.
- Before Linux 4.20, FUSE splits a write at 128 KiB, below tgfs's limit of 512 KiB, so a large write is several
  operations. Before 5.8, an invalidation does not advance `attr_version`, on which `sendfile` from a generated
  file relies. Hence the mount's requirement of 5.8; neither case was run.
- The record of stopped processes is in the node server's memory. After its `SIGKILL` they stay stopped, and if
  the node server has been started again, `tgfs down` gives no warning.
- `tgfs down` ends an unconfirmed node server with `SIGKILL`, where `SIGTERM` could still resume its processes. It
  does name the node.
- A restarted `epoll_wait` starts its timeout again, so stops that are more frequent than the timeout postpone it
  indefinitely. Most blocked threads are unwound without a stop.
- A link never updates its key. RFC 8446 advises an update after 2^24.5 full records, about 390 GB.
- Slurm carries standard input, and so the key, without encryption by default.
- A mount by a user other than root, through `fusermount3`, was not run: the test host's `/dev/fuse` has mode 0600.

## Suspected, and not confirmed

- `tgfs agent` sets `O_ASYNC` after reading its request, and a pipe's writer raises the signal after waking the
  reader, so the request itself could look like a hangup. A model of it gave 0 of 2,000 runs, half on one core.
  A launch test later failed once under load with that symptom. The handler now polls for the hangup first.
- An inherited `SLURM_CPU_BIND`, `SLURM_MEM_PER_CPU` or `SLURM_DISTRIBUTION` did not fail the launch.

## Read without a finding

TLS nonces, partial records and the check that the PSK was used; libev's descriptor reuse and destruction inside
callbacks; the client socket's credentials and limits; symbolic links in exports; short reads with `RWF_NOWAIT`;
signal reinjection, group stops and exits during a ptrace stop; PID reuse.
