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

| option | why not, or why |
| --- | --- |
| A digest of the file in every unnamed label | No state, but it breaks patterns that end at `]`, and a copy's name still differs. |
| The resolver searches the symbol table for equal names | Independent of history, but it must read all of `.strtab`, which it otherwise avoids, and misses names that become equal when demangled. |
| The front end numbers the claims of one label (chosen) | No I/O and no further trip. Only functions that were really seen get a number. Which one gets it can differ between sessions. |

Names are numbered within their file only. Across files, the second job of a session would show `main #2`, and hosts with
different C libraries would never merge.

A wrong guess: the file's identity would do as the owner of a label. Without a build ID that identity includes the inode, so a
conda environment on each host's local disk would have formed a class for each host. The owner is therefore the ELF headers,
the address, and the name or else 4 KiB of code.

## A debug file on few hosts

Asking every node to open the file is the load that the resolver exists to avoid. Instead an answer without a debug file carries
the debug link, and each node looks up those paths itself, once for each path and mount namespace. A find makes the
front end start a new generation of answers, which empties every cache. The generation is an operation number, so a node can tell that
a read began earlier and may mix both. Searching before the first question would save that one partial read, but would cost lookups
for the files that have their symbols, too.

## Files without a build ID

Two builds can have equal headers and equal code, and differ only in `.symtab`, so nothing in memory identifies them. The
identity needs `statx`, which can block. New code cannot run without a page fault, so the mappings and attributes are read again
only if the process's fault count has changed. That uses only `/proc/PID/stat` and `maps`.
