# Watch reports idle step

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** `watch` reports an idle step as hung while the batch script runs short steps, a serial command, or a step
that waits for seconds at a time.

**Cause.** It observes only the steps that exist at the end of its window, for 3 s, and never the script's own commands.

**Fix.** None was attempted. The tests are expected failures.

**Test.** `tests/cases/false_hung/watch_reports_idle_step_between_short_steps.sh`,
`tests/cases/false_hung/watch_reports_idle_step_beside_serial_command.sh`,
`tests/cases/false_hung/watch_reports_idle_step_beside_slow_step.sh`.
