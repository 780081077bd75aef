# Fixes and cases that have not landed

None has had a whole CI run or an independent test. Apply a fix with `git apply --3way`, and delete its patch once it lands.
The fixes overlap in `group_manager.cpp`, `operation_queue.*` and `operation.h`.

| Patch | Base | State |
| --- | --- | --- |
| `file-writes.patch` | ad5dc4b | 42 cases and 115 end-to-end tests passed before its last rebase. Two changed tests of `file_system_test.cpp` no longer check `creation_permissions`. |
| `read-effects-and-leases.patch` | ad5dc4b | Code for all 26 cases, partly tested. |
| `false-hung.patch` | ad5dc4b | No final test result is recorded. |
| `roster.patch` | ad5dc4b | No final test result is recorded. |
| `finds-*.patch` | none | 51 cases with controls, by independent testers (models), on 5760c04. Each `FINDS.md` has the causes. They belong in `tests/cases/`. |

`changelog.txt` has the changelog entries and known issues that belong to these patches.
