# Late stop with other join address

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A replaced node server applied a buffered `stop`, or resumed ranks, after its successor had taken over.

**Cause.** The lock of the name was an abstract socket that depended on the join address and the network namespace.

**Fix.** Byte locks on the user namespace's inode. A successor with the same session tag kills its predecessor, because SIGTERM would resume the ranks that it takes over.

**Test.** `tests/cases/leases/late_stop_with_other_join_address.sh`, `tests/cases/leases/late_stop_with_other_network_namespace.sh`, `tests/cases/leases/late_stop_with_socket_name_in_use.sh`, `tests/cases/leases/orphan_resumes_later_stop.sh`, `tests/cases/leases/recovery_resumes_stopped_rank.sh`.
