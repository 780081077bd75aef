# Reading a hung job's pending communication

## Problem

With a wrong peer, tag, root or communicator, all ranks are in one MPI call and have one stack. The difference is in the
library's requests. Distributions strip their MPI libraries, and the job has already hung, so nothing can be preloaded.

## Options

| option | outcome |
| --- | --- |
| The message-queue library that `MPIR_dll_name` names | Not built. Neither MPICH has one, and Debian's Open MPI ships it without the types that it needs. It would also run the job's code in the node server. |
| The library's DWARF | Not built. Of four builds, only conda-forge's Open MPI has the types. |
| Only the arguments at the call site | Too little: `MPI_Waitall` has only handles, and an eager send with a wrong tag has already returned. It remains the source of roots, and the fallback. |
| Tables of offsets, checked against the process | Chosen. |

The offsets came from each library's source and from jobs with known peers and tags. What checks them:

- **Open MPI** exports the size of each class. The size of a communicator selects the table. The size of a request locates
  the fields after its convertor, which differ between builds. Each item of a free list must have the list's class.
- **MPICH** exports nothing. Its pools are found in its data by their kind and object size, once for each file. Each
  communicator must map its own rank to the process's world rank.
- **UCX**: a receive must point back to MPICH's request. A send's pool must lie in its endpoint's worker. The list of unexpected
  messages is the one list in the worker that a hash table of 1,024 lists follows, which holds in 1.13 and in 1.22.
- **PyTorch**: groups and arguments are Python objects. The offset of a back end's counter is read from the one instruction of its
  exported accessor, so it needs no table.

The process is not stopped for this. Two successive passes must give the same text.

## What failed, and wrong guesses

- MPICH 4 seemed to keep no destination of a send. UCX's request has the endpoint, and MPICH's address table maps world ranks to
  endpoints. That table has another header in version 5, and entries of 32,784 bytes instead of 16.
- MPICH 5 stores a shared-memory send's destination, but only in its rendezvous protocol, and does not clear it when it reuses the
  request. A small `MPI_Issend` would have shown an earlier send's peer, so the field is not used.
- Open MPI's fragments were assumed to be equal in 4 and 5. Version 5 has a larger header, and a message of 40 bytes had the size -14.
- The request of Open MPI's `MPI_Probe` is on the stack, so only the matching queues have it. MPICH's probe has no request.
- The check of UCX 1.22's posted receives failed, and a false worker was suspected. The cause was the queue's link, which has moved
  from offset 24 to 160. UCX's hash size is 1,021, but the table is rounded up, and the first reader missed its last 3 buckets.
- GCC 12 with `-O2` described the root at 4 of 7 small call sites. One was a register, two needed division, and one was the
  caller's own argument, which the next call site outward gives. The other three load it from memory. Open MPI's broadcast tree
  covers some of those; under MPICH they stay unknown.
- A line for each of a rank's process groups was planned, for their counts. With tensor and data parallelism each rank has
  its own pair of groups, so no two ranks would merge. The file has their sum instead.
- Relative peers alone make each worker of a manager its own class, so a communicator's first member is absolute.
