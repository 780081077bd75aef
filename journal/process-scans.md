# Scans of a host with thousands of processes

## Problem

A node server scans its processes twice a second, and at each open. A scan listed `/proc` if a PID had been allocated or 100 ms had passed, and read the CPU clock
of every process of another user, kernel threads included. A host with many cores has thousands of those. `bench/busy_node` hid this: it runs in a PID namespace, and its
reads are 5 ms apart.

## Options

| option | why not, or why |
| --- | --- |
| Scan less often where a scan is slow | A rank that exits early would be missed for longer, and each open would still pay. |
| Skip the listing while `/proc/loadavg` shows the same last PID | Kernel workers and monitoring agents allocate PIDs all the time. |
| Seek in `/proc` to the first new PID | Its offsets are no interface. |
| The proc connector | Needs `CAP_NET_ADMIN` before Linux 6.6. |
| **Look up the PIDs of the last seconds, and the user's own processes** | Exact for both. The directory is read every 5 s, after a wrap-around, and whenever that is cheaper. |

Lookups are off with `hidepid=2`, where a launcher's child appears under an old PID when it changes its user, and under lxcfs, whose last PID is not the kernel's.
A process is found up to 10 s late only if its fork takes more than 1 s, or the PIDs wrap around completely between two scans.

The children of `kthreadd` are left out, which costs one read. So a node server of root no longer lists a helper that the kernel has started, such as `modprobe`.
The clock of an unprivileged user's process is read at intervals of a quarter of its age, up to 5 s. Root's other processes are checked as before, since a launcher's child is one.

## Results

3,000 sleeping processes of another user, on 4 cores of a loaded Xeon. The gain for kernel threads was not measured by itself.

| | before | lookups | and the intervals (b6cd46a8) |
| --- | --- | --- | --- |
| CPU time while idle, with 32 ranks, ms a second | 16.5, 15.5, 15.0 | 8.6, 8.9 | 4.4 |
| Open plus read of 2 spinning ranks every 150 ms, p50 in ms | 17.8, 16.4, 21.6 | | 2.8, 2.9, 2.9 |

Without those processes, the idle cost was 1.0 ms a second. What remains is mostly the passes over the table's 3,000 entries. Thousands of processes of the same user, such as
root, cost as much as before: 14 ms a second.

## Stops

The node server's CPU time for one write to 128 sleeping ranks, medians of 36 in ms, in three alternating launches:

| | d55b0bcb | 7565ab8e | b6cd46a8 |
| --- | --- | --- | --- |
| `stop` | 31.8 | 37.8 | 39.4 |
| `resume` | 8.3 | 14.9 | 13.1 |
| `stop_for` | 41.5 | 57.9 | 57.6 |
| `release` | 10.3 | 15.6 | 14.7 |

b6cd46a8 reads a process's `status` once less for each resume. **The rest stays.** A `stop_for` and its `release` make about 310 system calls a rank, against 150 in d55b0bcb, with the watchdog's.
The new ones are the second copy of each row, the pipe that resumes a process if its node server dies, and the check of a wrapper. Each of them fixes a stop that could stay.
