# Design review

This review, by a model, covers repeated logic, dependencies, dead code and vocabulary in the C++, Python and shell
sources.

A search for repeated runs of six lines found 21 pairs, all of which match only in shape: declarations and option
tables. The real repetition was in functions of 3 to 15 lines with different names, which only reading found.

## Unified

| logic | copies | now in |
| --- | --- | --- |
| Number and prefix parsing | 11 | `common/parsing.h` |
| `NAME: value` lookup, splitting, trimming, the byte order mark | 3 or 4 each | `common/lines.h` |
| Pipes and socket pairs; `/proc/self/fd` paths; the write loop | 6; 4; 2 | `common/file_descriptor.h` |
| Column alignment | 3 | `common/text_table.h` |
| Escaping for `dot` and `folded` | 2 | `common/stack_formats.h` |
| Joining chunks | 4 | `common/bytes.h` |
| Attribute constants, in two headers that no file could include together | 2 | `common/file_types.h` |
| Yama's setting and remedy | 2 | `src/provider/process/capture/trace_refusal.h` |
| The progress line; duration options of `tgfs` | 2; 4 | `command/` |
| Temporary directories of unit tests | 3 | `tests/unit/base/common/` |

Three copies had diverged, so unifying them changed behavior:

- `tgfs up` read a workload file without the 1 GiB limit that `tgfsd` applies.
- A bad `--interval` gave exit status 1 in `top` and `tail`, and 2 in `stacks`. It is now 2.
- `ctl` refused a command after a byte order mark, which keys, host files and selections accept.

No include pointed to a later layer. `tgfs` depended on the FUSE adapter for one function that makes no libfuse call,
and the build required zstd without linking it. `tests/e2e/test_source_layout.py` now checks the includes against the
table in `docs/architecture.md`.

## Kept

- Debian's Abseil has its own `string_view` type, so each call of `StrSplit` or `ConsumePrefix` needs conversions. The
  functions in `common/` are shorter than those.
- The `tree` filter and `tgfs stacks` each build a prefix tree. The filter adds the counts of disjoint classes. The tool
  unites rank sets, which overlap across threads and samples.
- The tests have their own range lists and stack model, so that an error in the product cannot cancel out.
- Links, the client socket and plug-in processes have separate framing: incremental, with a separate payload, and
  blocking.

## Open

- `process/process.cpp` and `launch/session_processes.cpp` each pin and signal a process.
