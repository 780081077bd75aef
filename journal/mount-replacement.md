# Replacing the mount's process

Between the removal of a dead mount and the next mount, the mount point was an ordinary empty directory. Paths gave `ENOENT`, and a program that
creates its directories saved files there, which the new mount hid.

| option | outcome |
| --- | --- |
| Mount over the dead mount. | Rejected on paper. libfuse and `fusermount3` stat the mount point, which fails, and the lower mounts could never be removed. |
| Take all permissions from the directory below. | Rejected on paper. Root ignores them, and `fusermount3` needs write access. |
| The supervisor keeps `/dev/fuse`, and each process reads that descriptor. | Rejected on paper. A request that the dead process had read is never answered, and its caller cannot be killed. `FUSE_NOTIFY_RESEND` needs Linux 6.9, and would repeat writes. |
| **The supervisor keeps `/dev/fuse`, and each process reads a clone of it (`FUSE_DEV_IOC_CLONE`).** | The kernel fails the requests of a closed clone, and queues the others. |

The supervisor holds the descriptor only as a message in a socket that is connected to itself. So the mount's process can remove it at an orderly
exit, and `tgfs down` does not depend on a supervisor that may be paused.

A successor inherits the kernel's state, but not its predecessor's tables:

- It replays the saved `FUSE_INIT` to libfuse, and discards the reply.
- Its inode IDs and handles have its generation in their top 20 bits. An old handle gives `ENOTCONN`. An old inode gives `ESTALE`, after which the
  kernel walks the path again.
- The end of a connection used to wake each `poll`. Now the IDs of polled files are in a memfd, and the successor notifies them.

Costs: one comparison of the opcode for each request. While a supervisor is paused, the callers of its crashed mount wait instead of failing.

Left: descriptors end with the process, because their checkpoints do. After the supervisor's own death, `tgfs up` must unmount before it mounts, so
the directory is empty for that moment. The same holds on a kernel without the clone, before Linux 4.2. A supervisor that gets `SIGTERM`
unmounts too: in two runs of the history checker, the bursts of `ENOENT` followed those signals, and none followed a crash of a mount.
