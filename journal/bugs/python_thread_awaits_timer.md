# Python thread awaits timer

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A chain of `threading.Timer`, `ThreadPoolExecutor.map(time.sleep)`, and a PyTorch rank in `recv` whose own
thread sleeps before it sends, were `hung`.

**Cause.** Those of `thread_pool_of_subprocesses.md` and `worker_thread_beside_blocking_receive.md`.

**Fix.** The same.

**Test.** `python_thread_awaits_timer.sh` and `torch_receive_beside_sleeping_sender.sh` in `tests/cases/false_hung/`.
