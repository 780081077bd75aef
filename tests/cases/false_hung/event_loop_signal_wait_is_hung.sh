#!/bin/bash
# The rank's script copies input in the background, and then sends SIGUSR1 to the solver, whose event loop awaits that signal.
# The job ends by itself, so it is not `hung`. With trigger=0 the solver waits in signal.pause.
. "$CASE_COMMON"
trigger=1
cat > solver.py << END
import asyncio, os, signal
async def main():
    event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, event.set)
    with open("solver.pid", "w") as file:
        print(os.getpid(), file=file)
    if not $trigger:
        signal.pause()
    await event.wait()
asyncio.run(main())
END
cat > rank.sh << 'END'
(for _ in {1..60}; do head -c 1M /dev/zero >> input; sleep 0.5; done; kill -USR1 "$(< solver.pid)") &
python3 solver.py
wait
END
start_session
start_job 1 bash rank.sh
wait_until test -s solver.pid
run_tgfs diagnose job
expect_output '^progressing'
