# Driver with socket copies input

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** A job was `hung` while a driver or background command worked for a rank that awaited it on a socket.

**Cause.** The rules for drivers and for further threads covered only pipes and files.

**Fix.** They cover sockets. A hang beside an active driver with any socket of its own can now be `undetermined`. A driver without a channel still counts only if it has computed for most of its life.

**Test.** `tests/cases/false_hung/driver_with_socket_copies_input.sh`, `tests/cases/false_hung/driver_computes_after_idle_phase.sh`, `tests/cases/false_hung/thread_awaits_socket_of_background_command.sh`.
