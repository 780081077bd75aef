#!/bin/bash
# A Python rank is not `hung` while a sleep or timer of 600 s in a thread of the standard library will end the wait of its
# main thread: `asyncio.to_thread(time.sleep)` beside an idle connection, or a `threading.Timer` that ends a child or
# shuts a socket down. With trigger=0 the thread sleeps in a function of the script.
. "$CASE_COMMON"
trigger=1
cat > rank.py << 'END'
import asyncio, os, socket, subprocess, sys, threading, time

def call_later(function, *arguments):
    time.sleep(600)
    function(*arguments)

def start_timer(function, *arguments):
    if has_trigger:
        threading.Timer(600, function, arguments).start()
    else:
        threading.Thread(target=call_later, args=(function, *arguments)).start()

async def await_thread():
    connection = await asyncio.open_connection(*address)
    await (asyncio.to_thread(time.sleep, 600) if has_trigger else asyncio.to_thread(call_later, print))

mode, has_trigger, address = sys.argv[1], sys.argv[2] == "1", ("127.0.0.1", 7777)
open(f"ready.{os.getpid()}", "w").close()
if mode == "asyncio":
    asyncio.run(await_thread())
elif mode == "child":
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    start_timer(child.terminate)
    child.wait()
else:
    connection = socket.create_connection(address)
    start_timer(connection.shutdown, socket.SHUT_RDWR)
    connection.recv(1)
END
python3 -c 'import socket
server = socket.create_server(("127.0.0.1", 7777))
open("listening", "w")
connections = [server.accept() for _ in range(9)]' &
wait_until has_files 1 listening
start_session
wrong_modes=''
for job_name in asyncio child socket; do
  start_job 1 python3 rank.py $job_name $trigger
  wait_until has_files 1 "ready.${rank_pids[-1]}"
  wait_until_idle
  run_tgfs diagnose $job_name
  has_output '^stalled' || wrong_modes+=" $job_name"
done
expect_equal 'modes that are not stalled' '' "$wrong_modes"
