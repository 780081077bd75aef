# Function IDs

## Problem

In 45240b1 a function's label was also its identity. The front end numbered equal names in the order in which it saw them
([function-labels.md](function-labels.md)), and nine rules on file names, source names, exports and sizes decided whether two
builds had "the same" function. Each rule had been added for one reproduction, and four still gave a wrong answer:

- Two unrelated libraries with equal file and source names shared labels if they had more than 128 dynamic symbols.
- A full registry started again, so `helper #2` changed its meaning within a session.
- Two versions of generated code had one label.
- After a rebuild that only renamed a function, the session showed the old name, because GNU ld leaves `.symtab` out of a build ID.

## Options for the label

These were compared by reasoning, and only the last was built.

| option | fault |
| --- | --- |
| The name alone | Ranks in two different functions `solve` form one class. |
| The name and a digest, always | Every pattern, plug-in and script that expects `solve` breaks, and a stack is hard to read. |
| A digest only for names that a file has twice | The resolver must read all of `.strtab`, and two files still collide. |
| The first function of a name has no digest | It needs the session's history, and after a rebuild every frame has a digest. |
| Merge by name and digest, and show the digest where a result needs it (chosen) | Two builds of one program no longer merge by default. |

No function of one file's content can both merge two builds of `solve` and separate two unrelated ones, so one of the promises had to go.
A false split is visible and has a remedy, `--by-name`. A false merge hides the rank that runs a stale build.

An ID at every frame with an ambiguous name would mark all frames of two builds. It is shown only where two stacks with equal callers
part, which is enough to keep distinct stacks distinct; a property test checks that. An unnamed function keeps its ID in every file and filter,
because its text says nothing else about it. Only the report of `tgfs stacks`, which has all its samples, omits it.

`tgfs stacks` asks for all IDs and prunes them once. Pruning each sample would make a rank seem to move when another enters a function of the same name.
A saved report has only the IDs that it shows, so `--compare` calls a rank `undecided` if only IDs differ.

The front end must never rewrite an exported file that looks like a stack, but a node does not know the name of the file in every kind of read.
So a stack with IDs starts with a header line of control characters, which the collector removes. A wrong guess: that only group reads
use the filter `classes`. Single files do too, without rendering, and showed the header. They now ask for `function_ids=none`.

Generated code is digested before relocation, from the compiler's object. Two Numba ranks that call through a `ctypes` pointer still formed one class.
A compiler that writes addresses into the code itself gives each rank a class.

## Names that the build ID does not cover

| option | fault |
| --- | --- |
| Ask again for each path, up to 4 (45240b1) | Misses a rebuild at one path, and the fifth path. |
| A digest of `.symtab` and `.strtab` | Each node reads them. |
| The inode number from `maps` | File systems reuse it at once. |
| `statx` of every file when it is first seen | Stripped system libraries pay for it, and a hung file system delays the unwinding. |
| `statx` once an answer has come from `.symtab` (chosen) | A worker thread runs once for each process. |

The answer carries the inode, size and change time of the resolver's file. On a shared file system they match, and no further round trip follows.
Otherwise they select another resolver, so a host with a local copy reads it itself.

A process that closes a library and loads one with the same build ID, inode number and address keeps the old local names. Checking for that would cost a
lookup in each read of a process that has had a page fault.

A cold read of a 30 MB executable on 16 hosts (PID namespaces with a bindfs mount each, three alternating runs) read 13.2-13.3 MB from the file
system and took 0.02-0.03 s, before and after.
