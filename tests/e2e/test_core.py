"""gdb loads a process's `core`."""

import contextlib
import os
import platform
import re
import subprocess

import pytest

from tgfs_testing import wait_until
from tgfs_testing.processes import run_in_pid_namespace, run_target

SOURCE = r"""
#include <pthread.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>
__thread int thread_number;
char *large, *sparse, *shared, *secret;
volatile int ready_count;
int initialized = 5;
void count_down(int depth) {
  volatile int own_depth = depth;
  if (depth > 0) count_down(depth - 1);
}
void* spin(void* argument) {
  for (thread_number = 1, __sync_fetch_and_add(&ready_count, 1);;) count_down(5);
}
void* wait_for_events(void* argument) {
  struct epoll_event event;
  int local = thread_number = 2;
  __sync_fetch_and_add(&ready_count, 1);
  epoll_wait(epoll_create(1), &event, 1, -1);
  for (;;) pause();
}
char* map_memory(size_t size, int flags) {
  return mmap(0, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}
int main(int count, char** arguments) {
  large = map_memory(70 << 20, MAP_PRIVATE);
  for (int index = 0; index < 70 << 20; index += 4096) large[index] = 1 + (index >> 20);
  sparse = map_memory(1L << 30, MAP_PRIVATE);
  sparse[1 << 29] = 7;
  shared = map_memory(1 << 28, MAP_SHARED);
  shared[1 << 27] = 8;
  secret = map_memory(1 << 16, MAP_PRIVATE);
  secret[0] = 9;
  madvise(secret, 1 << 16, MADV_DONTDUMP);
  initialized = 6;
  pthread_t thread;
  pthread_create(&thread, 0, spin, 0);
  pthread_create(&thread, 0, wait_for_events, 0);
  while (ready_count < 2) {}
  write(1, "\n", 1);
  pause();
}
"""
EXPRESSIONS = [
    "large[69 << 20]",
    "sparse[1 << 29]",
    "sparse[5 << 20]",
    "shared[1 << 27]",
    "initialized",
    "local",
]
COMMANDS = ["thread 2", "bt", "thread 3", "frame function wait_for_events"]
COMMANDS += [
    "print/d secret[0]",
    *(f"print/d {expression}" for expression in [*EXPRESSIONS, "thread_number"]),
]
GDB_ARGUMENTS = ["-nx", "-batch", *(word for command in COMMANDS for word in ("-ex", command))]


def check_gdb_output(process):
    values = [int(line.split()[-1]) for line in process.stdout.splitlines() if line.startswith("$")]
    assert values == [70, 7, 0, 8, 6, 2, 2], process
    assert " spin (argument=0x0)" in process.stdout
    assert "Cannot access memory" in process.stderr


@contextlib.contextmanager
def run_rank(directory):
    program = directory / "solver"
    subprocess.run(["gcc", "-g", "-pthread", "-o", program, "-xc", "-"], input=SOURCE, text=True, check=True)
    with run_target(program, job="job") as process:
        yield process


def run_gdb(directory, core):
    command = ["gdb", *GDB_ARGUMENTS, directory / "solver", core]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.usefixtures("require_fuse")
@run_in_pid_namespace
def test_gdb_loads_core(session, tmp_path):
    with run_rank(tmp_path) as rank:
        session.start()
        core, copy = session.mount / "jobs/job/0/core", tmp_path / "core"
        wait_until(lambda: "epoll_wait" in (core.parent / "threads/2/stack").read_text(), "the wait")
        # Only a stop lets gdb have the thread-local variables of a sleeping thread on aarch64.
        if platform.machine() == "x86_64":
            resident_size = rank.memory_info().rss
            subprocess.run(["cp", core, copy], check=True)
            assert 70 << 20 < copy.stat().st_size < 100 << 20
            # The wait is not interrupted, since another thread could have replaced its descriptor.
            with copy.open("rb") as file:
                assert re.search(rb"TGFS\0+\d+: rbp rax rbx rcx r11 r12 [\w ]+\n", file.read(1 << 16))
            check_gdb_output(run_gdb(tmp_path, copy))
            check_gdb_output(run_gdb(tmp_path, core))
            # The reads have allocated no page, and have not ended `epoll_wait`.
            assert rank.memory_info().rss < resident_size + (4 << 20)
            assert "epoll_wait" in (core.parent / "threads/2/stack").read_text()

        check_gdb_output(session.run("gdb", "job", 0, "-o", tmp_path / "kept", "--", *GDB_ARGUMENTS))
        assert (tmp_path / "kept").stat().st_mode & 0o777 == 0o600
        assert "state: running" in (core.parent / "status").read_text()
        assert "exists" in session.run("gdb", "job", 0, "-o", tmp_path / "kept", check=False).stderr
        assert session.run("gdb", "job", 5, "-o", tmp_path / "missing", check=False).returncode == 1
        assert not (tmp_path / "missing").exists()

        session.run("write", "jobs/job/0/ctl", "stop")
        with core.open("rb", buffering=0) as file:
            assert file.read(4) == b"\x7fELF"
            rank.kill()
            rank.wait()
            with pytest.raises(ProcessLookupError):
                os.pread(file.fileno(), 4096, 60 << 20)
