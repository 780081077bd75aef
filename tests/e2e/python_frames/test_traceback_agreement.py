"""The Python frames equal those that each interpreter reports itself."""

import itertools
import json
import re
import signal
import time

import psutil

from tgfs_testing import wait_until
from tgfs_testing.processes import run_target

SAMPLE_COUNT = 2000


def get_python_frames(stack):
    return [line.strip() for line in stack.splitlines() if re.search(r" at \S+\.py(:\d+)?$", line)]


def split_threads(thread_stacks):
    return re.split(r"(?m)^thread \d+\n", thread_stacks)[1:]


def parse_busy_frames(stack):
    """Return the unqualified name and the line of each frame. A frame without a line has 0."""
    frames = re.findall(r"(?m)^(?:\S+\.)?(\S+) at busy\.py(?::(\d+))?$", stack)
    return [(name, int(line or 0)) for name, line in frames]


def remove_innermost_line(frames):
    """Tracing has no event for some instructions, so the innermost frame may be at any line."""
    return (*map(tuple, frames[:-1]), frames[-1][0])


def read_traced_stacks(process):
    return set(map(remove_innermost_line, json.loads(process.stdout.readline())))


def test_sleeping_threads(python_program, read_process_file, targets):
    with run_target(python_program, targets / "sleeping.py") as process:
        expected = json.loads(process.stdout.readline())
        wait_until(lambda: process.num_threads() == len(expected), "the exit of the printing thread")
        # IDs below the PID were allocated after a wrap-around.
        thread_ids = sorted(map(int, expected), key=lambda thread_id: (thread_id < process.pid, thread_id))
        for _ in range(SAMPLE_COUNT // 100):
            stacks = split_threads(read_process_file(process.pid, "thread_stacks_source"))
            assert list(map(get_python_frames, stacks)) == [expected[str(key)] for key in thread_ids]
        for _ in range(SAMPLE_COUNT // 2):
            stack = read_process_file(process.pid, "stack_source")
            assert get_python_frames(stack) == expected[str(process.pid)]

        stacks = read_process_file(process.pid, "thread_stacks")
        assert "_PyEval_EvalFrameDefault" not in stacks
        assert re.search(r"(?s)run_callback\n.*ffi.*qsort.*ffi.*\n  compare_items\n  block\n", stacks)
        assert re.search(r"\n  <module>\n  main\n  block\n", stacks)


def test_running_thread(python_program, read_process_file, targets):
    with run_target(python_program, targets / "busy.py") as process:
        traced_stacks = read_traced_stacks(process)
        wait_until(lambda: len(parse_busy_frames(read_process_file(process.pid, "stack_source"))) > 2)
        samples = set()
        for _ in range(SAMPLE_COUNT):
            stack = read_process_file(process.pid, "stack_source")
            frames = parse_busy_frames(stack)
            assert len(frames) >= 2, stack
            assert len(frames) == 2 or remove_innermost_line(frames) in traced_stacks, stack
            samples.add(tuple(frames))
        assert len(samples) > 10


def read_faulthandler_frames(process):
    """Return None if faulthandler crashed: it does not check what it reads."""
    frames = []
    for line in iter(process.stdout.readline, b""):
        if line == b"end\n":
            return frames
        if match := re.match(rb'  File ".*busy\.py", line (\S+) in (\S+)', line):
            frames.insert(0, (match[2].decode(), int(match[1]) if match[1].isdigit() else 0))
    return None


def collect_stopped_samples(process, read_process_file):
    """Yield the views of tgfs and of faulthandler, whose signal handler sees the same instant."""
    while True:
        process.suspend()
        while process.status() != psutil.STATUS_STOPPED:
            pass
        stack = read_process_file(process.pid, "stack_source")
        process.send_signal(signal.SIGUSR1)
        process.resume()
        if (expected := read_faulthandler_frames(process)) is None:
            return
        if expected[:1] and expected[0][0] == "<module>":  # Otherwise faulthandler met a broken link.
            yield stack, expected
        time.sleep(0.0002)  # Spreads the samples beyond the signal handler.


def test_stopped_thread(python_program, read_process_file, targets):
    samples = []
    while len(samples) < SAMPLE_COUNT // 2:
        with run_target(python_program, targets / "busy.py") as process:
            traced_stacks = read_traced_stacks(process)
            samples += itertools.islice(
                collect_stopped_samples(process, read_process_file), SAMPLE_COUNT // 2
            )
    source_lines = ["def", *(targets / "busy.py").read_text().splitlines()]
    agreement_count = 0
    for stack, expected in samples:
        frames = parse_busy_frames(stack)
        # Unlike `traceback`, faulthandler shows a frame that has not run its first instruction.
        is_starting = source_lines[expected[-1][1]].lstrip().startswith("def")
        if frames == expected or (is_starting and frames == expected[:-1]):
            agreement_count += 1
        elif "[no Python frames" not in stack:
            # On entry to the evaluation function, faulthandler can follow a stale frame pointer.
            assert remove_innermost_line(frames) in traced_stacks, (frames, expected)
    assert agreement_count >= 0.997 * len(samples)
