# Labels, and lookups that fail

## Problem

On 0965db2 a missing name was no part of a result's status. Six reproductions gave a wrong answer that said `complete`:

- One node had cached names and another's question timed out, so one stack formed two classes.
- `grep` found nothing in frames that a hung file system had left unnamed.
- The answer from a deleted library's memory was cached for the session, and a `where` write then reached the wrong rank.
- Unnamed functions of two libraries with one file name shared a label, and copies of one file with two names did not.
- A library without a build ID was overwritten and loaded again, and kept its names. Its inode number was the only check,
  and only where `PROCMAP_QUERY` exists.

## Undecided members contribute

A member whose content depends on an answer that is not final stays `ok`, and is also named in `errors`. Failing it would
have been simpler, but a hung file system is a common cause of the hang, and the frames of the other files show that.
Finality belongs to each answer: an exported name from memory is final, and "no symbol" from the same table is not.

## Who decides a label

This section describes 0.4.0. [Function IDs](function-ids.md) have replaced its registry.

| option | why not, or why |
| --- | --- |
| A digest of the file in every unnamed label | No state, but it breaks patterns that end at `]`, and a copy's name still differs. |
| The resolver searches the symbol table for equal names | Independent of history, but it must read all of `.strtab`, which it otherwise avoids, and misses names that become equal when demangled. |
| The front end numbers the claims of one label (chosen) | No I/O and no further trip. Only functions that were really seen get a number. Which one gets it can differ between sessions. |

At first names were numbered within their file only, so ranks in `run_model` of two plug-ins formed one class. No property of a
binary says whether two functions are "the same", so these rules were compared by what they get wrong:

| rule across files | fault |
| --- | --- |
| Always number | `main #2` in a session's second job. Hosts with two C libraries or two architectures never merge, which 0.2.0 promised. |
| Compare size or code | The same for architectures and compiler options. |
| Number within a job | A read across jobs gives one function two labels. |
| Compare the module's name and the source files in its `.symtab` (chosen) | Two libraries with one name and one source file name count as two builds. A large program that is renamed and rebuilt gets numbers. |

The names of source files are scattered over `.strtab`, so a list is read only if it has at most 64 entries. Entry points,
communication calls and weak C++ functions mean the same in any file, and a static program's functions may come from any library.

A wrong guess: the file's identity would do as the owner of a label. Without a build ID that identity includes the inode, so a
conda environment on each host's local disk would have formed a class for each host. The owner is therefore the ELF headers,
the address, the name and 4 KiB of code.

## A debug file on few hosts

Asking every node to open the file is the load that the resolver exists to avoid. Instead an answer without a debug file carries
the debug link, and each node looks up those paths itself, once for each path and mount namespace. A find makes the
front end start a new generation of answers, which empties every cache. The generation is an operation number, so a node can tell that
a read began earlier and may mix both. Searching before the first question would save that one partial read, but would cost lookups
for the files that have their symbols, too.

A `.dwo` file or a supplementary file of `dwz` that the resolver lacks travels as such a link too. libdw opens `.dwo` files itself,
so one that only a container has is reported as a failure.

## An undecided single file

The mount has no header for it. Failing the first `read` would hide every frame of a rank whose library was deleted, so the
error takes the place of the end of file. `globals/NAME` has nothing to show without its answers, and fails at once.

## Files without a build ID

Two builds can have equal headers and equal code, and differ only in `.symtab`, so nothing in memory identifies them. The
identity needs `statx`, which can block. New code cannot run without a page fault, so the mappings and attributes are read again
only if the process's fault count has changed. That uses only `/proc/PID/stat` and `maps`.

## A library that is replaced during a read

Under stress, 4 of 351,925 stacks had a name from the other of two alternating libraries. Reading the code gave four races:

- A sleeping thread's stack was checked only after an earlier read had noticed a replacement, so never in a first read.
- The check that had to precede the snapshot could be that of a concurrent read, and follow it.
- A mapping of one library could be paired with the header of the next. The resolver then compared only the ELF header, and
  answered for one build ID from the other file.
- Unwinding rules were cached if the build ID matched afterward, which also holds after two replacements.

Now one function unwinds a snapshot, and returns a stack only with one of two proofs. Either the thread has not run since, so
no library on its stack can have been unloaded. Or each file's check had ended before the snapshot began, and the fault count
from before that check still held after the last page was read. That needs only `stat`, `maps` and `map_files`. With an unchanged
count, the warm path no longer reads the build IDs. Generated code always needs the first proof. Two `mremap` calls that swap code
in and out around a sample cause no fault, and only a stop for every read would see them.

Those two proofs were not enough. A thread that loops over `usleep(1)` beside one that keeps faulting has neither, and its read timed
out. And `stat` sums over all threads, so `thread_stacks` of 4,000 threads took 1.6 s instead of 0.5. In these two cases a read compares the
dynamic loader's data, which counts every `dlopen`. Code that a program maps by itself is then checked only after the snapshot.
