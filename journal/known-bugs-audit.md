# What became of the losses and wrong answers of 0.4.0

## Problem

45240b1 had 87 known bugs that lost data, gave a wrong answer or harmed the job: 67 cases that were expected to fail, and 20 statements of its README.
Each was to pass, to be replaced by a test of a new contract, or to have a demonstration that no design removes it. This audit compared each
case and each replacement with its text at 45240b1.

## The 67 cases

| outcome | count | cases |
| --- | --- | --- |
| Passes, with its expectation or a stricter one | 33 | All that are not below |
| Passes, and now accepts `stalled` for a healthy job | 5 | In `false_hung/`: `child_semaphore_wait_ignores_producer`, `daemon_thread_of_package_polls_clock`, `detached_command_of_second_rank_is_unobserved`, `sendmmsg_sender_is_hung`, `slow_remote_memory_write`. The last three compute or move data; see their [demonstrations](remaining-process-bugs.md). |
| Passes, rewritten for another new contract | 7 | `bound_open_file_keeps_old_content` (`ESTALE`), `release_ends_other_commands_lease` (names), `samples_under_count_system_calls` (a label), `samples_undercount_system_calls` (as root), `spawned_groups_before_initialization` (partial jobs), `full_label_table_renumbers_functions` (IDs), `read_delays_close_of_socket` (no duplicate) |
| Replaced by `files/test_programs.py` | 9 | `append_of_member_to_group_never_ends`, `appending_rsync_cuts_longer_members`, `copy_with_update_skips_group`, two `fortran_*`, `fstat_before_rollback_cuts_members`, two `sparse_rsync_*`, `untraceable_call_with_append_flag_overwrites` |
| By `file_writes/full_disk_commits_nothing` | 2 | `group_write_from_mapping_is_short`, `untraceable_group_write_is_short`. The count can still be short, and is then true. |
| By `test_mount_readers.py` | 5 | `page_cache_lags_behind_node`, two `sendfile_*`, `tar_follows_symbolic_link_cycle`, `shared_lock_admits_later_writer` |
| By `safety/test_interrupted_calls.py` | 2 | `closed_file_exposes_terminal_writes`, `read_shortens_sendfile` |
| By `symbols/test_labels.py` | 1 | `large_libraries_with_equal_names_share_labels` |
| Its behavior is now the contract, or is refused | 2 | `untraceable_open_creates_files` (`creation_flag_lost_if_one_node_has_file`), `tail_after_first_line_cuts_report` (the descriptor cannot read: `test_programs.py`) |
| Remains, [with a demonstration](completing-calls.md) | 1 | `read_interrupts_call_on_aarch64`, on some kernels |

Narrower triggers of three passing or replaced cases remain, each with a demonstration: `sendfile` after `SEEK_END` and `RWF_APPEND` ([files](remaining-file-losses.md)), and a diverted
signal ([processes](remaining-process-bugs.md)).

## The 20 statements

| outcome | count | statements |
| --- | --- | --- |
| Has a test | 12 | A merged communicator (`merged_communicator_wait_is_hung`); a step that changes only the heap (`sleeping_heap_state`); four on the owner of a stop (`StopModelTest`, `traced_stop_outlasts_external_resume`); a derived size (`test_programs.py`); a removed directory (`test_each_walk_sees_the_current_type`); an idle rotated file (`FollowedLogTest`); spawned groups (`spawned_groups_after_finalize`); a late join (`complete_after_loss_in_first_second`); equal build IDs (`test_each_of_many_programs_with_one_build_id_has_its_own_names`) |
| Removed by design, without a test of its own trigger | 5 | State outside the process, and a loop that awaits a signal: a loop is never `hung`. An unmapped buffer: the mount reads no caller's memory. Two on sessions of 0.3.0, which are now refused. |
| Remains, with an argument but no experiment | 2 | Slurm without MUNGE: whoever reads the launch message and alters the streams has all that either side has. The anchor: Yama's grant names a process, and any program of the user may ask that process. |
| Remains without a demonstration | 1 | The [false `ENOENT` of a view](one-path-for-membership.md#the-false-enoent-of-a-view), which nobody has reproduced |

## Size

Lines in `src/`. The work was the commits up to 0a2f1378, apart from four on memory limits and plug-ins. Later commits mix fixes and features in the
same files, so the last column has only those whose subject is such a fix, and is a lower bound.

| job | change by the work | later fixes |
| --- | --- | --- |
| Writes of groups | -554 | +170 |
| `hung` and `stalled` | -1,391 | +156 |
| Reads that complete calls | -140 | +27 |
| The table of stops | -173 | +46 |
| Labels, membership, the page cache, links and `tail` | -17 | +82 |
| All | -2,275 | +481 |

| directories, with all features | 45240b1 | 0a2f1378 | 56e91a17 |
| --- | --- | --- | --- |
| `vfs/fuse`, `vfs/namespace`, `provider/exports` | 8,157 | 7,447 | 9,104 |
| Both `evidence`, `tgfs/diagnosis`, `watch` | 7,844 | 6,298 | 7,019 |
| `provider/process` with `capture`, and `provider/arch` | 9,580 | 9,110 | 11,208 |
| `provider/symbols`, `identity`, `protocol/front_end` | 13,760 | 13,317 | 18,342 |
| `src` | 88,037 | 85,796 | 119,234 |

So these jobs have about 1,800 lines less than before. The estimate had been 4,000. The commits that deleted the guesses came to -3,494 (085f98db, ea6de8b5, 2cddbf6d, 651dbb62, 89a6e736, 7d1f3775), and the new contracts' other parts
took 1,219 of those back.

## A blind test of the verdicts

32 new healthy programs were written from `docs/diagnosis.md` alone, and each ran with and without perf events. 13 wait in unusual ways, and 19 compute or move data.

| program | first verdict | now |
| --- | --- | --- |
| A rank stops itself, and its POSIX timer sends `SIGCONT` | `hung` | `stalled` |
| A handler of `SIGPROF` ends `MPI_Recv` | `hung` | `stalled` |
| Two asyncio ranks stream 2 MB/s through a Unix socket | `stalled` | `progressing` |
| A loop of `splice` | `stalled` | [The same](remaining-process-bugs.md) |
| A shell runs a pipeline | None: the rank is ambiguous | The same |

The other 27 were right, and no verdict depended on perf events. The three fixes were made on these programs, so only the first verdicts are blind.
