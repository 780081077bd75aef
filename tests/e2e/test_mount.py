"""Descriptors, reports, listings and interrupts through the FUSE mount."""

import contextlib
import errno
import json
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tgfs_testing import generate_workload, raises_errno, wait_until
from tgfs_testing.processes import wait_until_blocked_in_mount


def read_histories(cluster, ranks="all"):
    return {entry["content"]: entry["members"] for entry in cluster.read_job_file("history", ranks)["result"]}


def test_ordinary_programs_read_the_whole_result(cluster, tmp_path):
    source = cluster.mount / cluster.get_job_path("stack")
    subprocess.run(["cp", source, tmp_path / "cp"], check=True)
    shutil.copyfile(source, tmp_path / "copyfile")
    outputs = [
        subprocess.check_output(["cat", source]),
        source.read_text(),
        *map(Path.read_text, tmp_path.iterdir()),
    ]
    for output in outputs:
        cluster.model.check_stacks(json.loads(output))
    text = cluster.mount / "jobs/sim/@all/stack"
    assert subprocess.check_output(["tail", "-n3", text]).splitlines() == text.read_bytes().splitlines()[-3:]


def test_offset_zero_reads_afresh_and_later_offsets_continue(cluster):
    stacks = cluster.open_job_file("stack")
    start = os.pread(stacks.fileno(), 100, 0)
    cluster.open_job_file("ctl").write_command("step")
    cluster.model.check_stacks(json.loads(start + os.pread(stacks.fileno(), 1 << 24, 100)))
    cluster.model.step()
    cluster.model.check_stacks(stacks.read_json())


def test_result_of_many_parts_is_intact(start_cluster):
    cluster = start_cluster(generate_workload(8, 256, has_distinct_stacks=True, stack_bytes=1024))
    cluster.model.check_stacks(cluster.read_job_file("stack"))


def test_single_files_have_their_own_bytes(cluster):
    rank = cluster.mount / "jobs/sim/7"
    assert (rank / "stack").read_text() == cluster.model.get_stack(7)
    (rank / "ctl").write_text("mark one\n")
    assert (cluster.mount / "nodes/sim0/jobs/sim/7/history").read_text() == "mark one\n"


def test_report_is_read_with_a_cursor_and_kept_in_results(cluster):
    descriptor = cluster.open_job_file("ctl").fileno()
    assert os.write(descriptor, b"stop\n") == 5
    report = b"".join(iter(lambda: os.pread(descriptor, 7, 12345), b""))
    cluster.model.check_accounting(json.loads(report))
    results = {path.name: path.read_bytes() for path in (cluster.mount / "results").iterdir()}
    assert results == {str(json.loads(report)["operation"]): report, "last": report}


def test_failed_write_is_refused_until_its_report_is_read(cluster):
    control = cluster.open_job_file("ctl")
    (cluster.mount / "jobs/sim/5/ctl").write_text("kill\n")
    for name, read_report in (("a", control.read_bytes), ("b", (cluster.mount / "results/last").read_bytes)):
        for _ in range(3):
            with raises_errno(errno.EIO):
                os.write(control.fileno(), f"mark {name}\n".encode())
        cluster.model.check_accounting(json.loads(read_report()), absent=[5])
    assert read_histories(cluster) == {"mark a\nmark b\n": "0-4,6-511"}


def test_buffered_client_applies_a_failed_write_once(cluster):
    with raises_errno(errno.EIO), (cluster.mount / "jobs/sim/@all/ctl").open("r+") as control:
        (cluster.mount / "jobs/sim/5/ctl").write_text("kill\n")
        print("step", file=control, flush=True)
    assert read_histories(cluster) == {"step\n": "0-4,6-511"}


def test_bad_writes_have_no_effect(cluster):
    control = cluster.open_job_file("ctl")
    for data, code in ((b"stpo\n", errno.EINVAL), (b"step".ljust(3 << 20), errno.EFBIG)):
        with raises_errno(code):
            os.write(control.fileno(), data)
    control.write_command("stop")
    assert read_histories(cluster) == {"stop\n": "0-511"}


def test_missing_and_invalid_paths_fail(cluster):
    for path in ("other", "jobs/other", "jobs/sim/512", "jobs/sim/@all/other", "nodes/other", "results/last"):
        assert not os.access(cluster.mount / path, os.F_OK)
        for call in (Path.stat, Path.read_bytes):
            with raises_errno(errno.ENOENT):
                call(cluster.mount / path)
    for selector in ("@3-1", "@all:timeout=soon", "@all:filter=other"):
        with raises_errno(errno.EINVAL):
            cluster.open_group(f"jobs/sim/{selector}/stack")
    with raises_errno(errno.EACCES):
        (cluster.mount / "jobs/sim/@all/stack").write_text("stop\n")
    with raises_errno(errno.EPERM):
        (cluster.mount / "other").mkdir()


def test_lookups_do_not_mask_the_error_of_an_open(cluster):
    cluster.kill_daemons("sim0")
    with raises_errno(errno.EHOSTUNREACH):
        cluster.open_job_file("stack", "0-40", quorum=41)


def test_listings(cluster):
    assert os.listdir(cluster.mount) == ["groups", "jobs", "log", "nodes", "results", "views"]
    assert os.listdir(cluster.mount / "views") == []
    assert os.listdir(cluster.mount / "jobs/sim") == [str(rank) for rank in range(512)]
    assert {"ctl", "stack", "status"} <= set(os.listdir(cluster.mount / "jobs/sim/@all"))
    lines = subprocess.check_output(["ls", "-lR", cluster.mount / "nodes/sim3/jobs"], text=True).splitlines()
    assert sum(line.startswith("-rw") and line.endswith(" ctl") for line in lines) == 32


def test_slow_write_does_not_block_another_on_the_same_path(start_cluster):
    cluster = start_cluster(generate_workload(2, 1, initial_node_count=1, delays_ms={1: 600_000}))
    fast = cluster.open_job_file("ctl", timeout="60s")
    cluster.start_daemons("sim1")
    slow = cluster.open_job_file("ctl", timeout="60s")
    with ThreadPoolExecutor() as executor:
        slow_write = executor.submit(slow.write_command, "mark slow")
        wait_until(lambda: "mark slow\n" in read_histories(cluster, "0"), "the slow write at rank 0")
        assert fast.write_command("mark fast")["members"]["ok"] == "0"
        assert not slow_write.done()
        cluster.kill_daemons("sim1")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_signal_ends_a_pending_read(start_cluster, signal_number):
    cluster = start_cluster(generate_workload(2, 1, delays_ms={1: 600_000}))
    with cluster.open_job_file("stack", timeout="200s") as stacks:
        reader = subprocess.Popen(["head", "-c1"], stdin=stacks)
    wait_until_blocked_in_mount(reader.pid)
    reader.send_signal(signal_number)
    assert reader.wait(30) == -signal_number
    cluster.kill_daemons("sim1")
    wait_until(lambda: cluster.count_open_groups() == 0, "the release of the group")


def test_signal_does_not_interrupt_a_write(start_cluster):
    cluster = start_cluster(generate_workload(2, 1, delays_ms={1: 300}))
    script = """
import os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.05)
assert os.write(descriptor, b"step") == 4
"""
    subprocess.run([sys.executable, "-c", script, cluster.mount / "jobs/sim/@all/ctl"], check=True)
    assert read_histories(cluster) == {"step\n": "0-1"}


@pytest.mark.usefixtures("disable_restart")
def test_mount_fails_after_a_front_end_crash_and_is_replaced(cluster):
    stacks = cluster.open_job_file("stack")
    cluster.kill_daemons(*cluster.get_daemons("front_end"))
    # A request that arrives before the kernel has closed the dead process's descriptors is aborted.
    with pytest.raises(OSError) as raised:
        stacks.read_bytes()
    assert raised.value.errno in (errno.ECONNABORTED, errno.ENOTCONN)
    for call in (stacks.read_bytes, lambda: cluster.open_job_file("stack")):
        with raises_errno(errno.ENOTCONN):
            call()
    with contextlib.suppress(OSError):
        stacks.close()
    cluster.start_workload()
    cluster.model.check_stacks(cluster.read_job_file("stack"))


def test_session_survives_an_unmount(cluster):
    subprocess.run(["fusermount3", "-u", cluster.mount], check=True)
    cluster.model.check_stacks(cluster.run_json("read", cluster.get_job_path("stack")))


def test_mount_point_of_another_session_is_refused(cluster, session):
    process = session.run("up", "--simulate", 1, "--mount", cluster.mount, check=False)
    assert process.returncode == 1
    assert "is mounted there" in process.stderr
    cluster.model.check_stacks(cluster.read_job_file("stack"))
