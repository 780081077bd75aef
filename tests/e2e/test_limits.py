"""Reads stay within the daemons' memory budgets, and slow work delays no other read."""

import concurrent.futures
import contextlib
import errno
import json
import os
import re
import resource
import subprocess
from pathlib import Path

import psutil
import pytest

import tgfs
from tgfs_testing import BUILD_DIRECTORY, generate_workload, parse_rank_set, raises_errno, wait_until
from tgfs_testing.session import is_process_alive

PLUGIN_OPTION = ("--plugin-directory", BUILD_DIRECTORY / "tests/plugins")
MEBIBYTE = 1 << 20


@pytest.fixture
def small_cluster(start_cluster, tmp_path):
    """One node that exports `tmp_path / "data"`, with a budget of 18 MiB in each daemon."""
    (tmp_path / "data").mkdir()
    return start_cluster(generate_workload(1), "--memory-budget", 18, "--export", f"data={tmp_path}/data")


def write_files(directory, count, size, is_distinct=True):
    for index in range(count):
        line = f"{index if is_distinct else 0:063}\n".encode()
        (directory / "data" / str(index)).write_bytes(line * (size // len(line)))


def read_files(cluster, options=""):
    return cluster.read_json(f"nodes/sim0/files/data/@all:format=json:timeout=60s{options}")


def test_node_streams_more_than_its_budget_through_a_filter(small_cluster, tmp_path):
    write_files(tmp_path, 8, 20 * MEBIBYTE)
    assert read_files(small_cluster, ":filter=count")["result"]["byte_count"] == 160 * MEBIBYTE
    report = read_files(small_cluster, ":filter=grep:pattern=7:max_count=1")
    assert (report["status"], [entry["members"] for entry in report["result"]]) == ("complete", ["7"])


def test_node_holds_equal_contents_once(small_cluster, tmp_path):
    write_files(tmp_path, 12, 4 * MEBIBYTE, is_distinct=False)
    report = read_files(small_cluster)
    assert (report["status"], [entry["members"] for entry in report["result"]]) == ("complete", ["0-11"])


def test_node_fails_only_the_members_beyond_its_budget(small_cluster, tmp_path):
    write_files(tmp_path, 10, 3 * MEBIBYTE)
    report = read_files(small_cluster, f":max_bytes={7 * MEBIBYTE}")
    assert len(parse_rank_set(report["members"]["ok"])) == 2
    assert len(parse_rank_set(report["members"]["failed"])) == 5
    for error in report["errors"]:
        assert error["error"] == "EFBIG" or "memory budget of the node server" in error["message"]


def test_held_results_count_toward_the_budget_until_the_close(small_cluster, tmp_path):
    write_files(tmp_path, 1, 6 * MEBIBYTE)
    path = "nodes/@all:timeout=60s/files/data/0"
    holder = small_cluster.open_group(path)
    os.read(holder.fileno(), 1)
    with raises_errno(errno.ENOMEM):
        small_cluster.open_group(path).read_bytes()
    assert "memory budget of the front end" in small_cluster.run("read", path, check=False).stderr
    small_cluster.model.check_stacks(small_cluster.read_job_file("stack"))
    holder.close()
    wait_until(lambda: small_cluster.run("read", path, check=False).returncode == 0, "the release")


@pytest.mark.parametrize("path", ["jobs/sim/@1/stack", "jobs/sim/1/status", "jobs/sim/@0-299/stack"])
def test_open_files_that_exhaust_the_budget_refuse_no_command(start_cluster, path):
    cluster = start_cluster(generate_workload(1, 512), "--memory-budget", 18, mount=False)
    with tgfs.Session(cluster.session_directory) as session, contextlib.ExitStack() as files:
        with pytest.raises(OSError, match="memory budget"):
            while True:
                files.enter_context(session.open_file(path)).read_range(0, 1)
        assert cluster.run("write", "jobs/sim/@all/ctl", "resume").returncode == 0


def test_output_that_outgrows_the_budget_is_refused(small_cluster, tmp_path):
    (tmp_path / "data/core").write_bytes(bytes(6 * MEBIBYTE))
    process = small_cluster.run("read", "nodes/@all:timeout=60s/files/data/core", check=False)
    assert process.returncode == 1
    assert "format=json" in process.stderr
    assert len(read_files(small_cluster)["result"][0]["content_base64"]) == 8 * MEBIBYTE


def test_readers_of_a_plain_file_share_the_budget(small_cluster, tmp_path):
    write_files(tmp_path, 1, 40 * MEBIBYTE)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        path = small_cluster.mount / "nodes/sim0/files/data/0"
        sizes = pool.map(lambda _: len(path.read_bytes()), range(2))
    assert list(sizes) == [40 * MEBIBYTE] * 2


def test_selector_that_would_exhaust_memory_is_refused(start_cluster):
    cluster = start_cluster(mount=False)
    process = cluster.run("read", "jobs/sim/@0-60000000%2F2/stack", check=False)
    assert (process.returncode, "too irregular" in process.stderr) == (1, True)
    report = cluster.run_json("read", "jobs/sim/@0-200000%2F2:format=json/stack")
    assert parse_rank_set(report["missing_members"]) == set(range(512, 200001, 2))


@pytest.mark.parametrize("fan_out", [4, 32])
def test_slow_plugin_returns_what_is_merged_and_delays_no_other_read(start_cluster, fan_out):
    cluster = start_cluster(generate_workload(32, 1), "--fan-out", fan_out, *PLUGIN_OPTION)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        slow_read = pool.submit(cluster.read_job_file, "stack", filter="faulty", merge="slow")
        while not slow_read.done():
            cluster.model.check_stacks(cluster.read_job_file("stack"))
    report = slow_read.result()
    assert report["result"] == len(cluster.model.check_accounting(report, absent=None)) < 32
    assert {error["error"] for error in report["errors"]} == {"ETIMEDOUT"}


def test_plugin_process_ends_with_its_daemon(start_cluster):
    cluster = start_cluster(generate_workload(1), *PLUGIN_OPTION)
    cluster.read_job_file("stack", filter="faulty")
    (child,) = psutil.Process(cluster.get_topology()["sim0"].pid).children()
    child.suspend()  # It cannot notice the end of its socket now.
    cluster.kill_daemons("sim0")
    wait_until(lambda: not is_process_alive(child.pid), "the end of the plug-in process")


def test_stacks_shows_more_distinct_stacks_than_one_result_holds(session, tmp_path):
    frames = [f"level_{index}<{'double, ' * 100}>" for index in range(40)] + ["tile_{rank}"]
    stacks = [{"ranks": "0-2999", "frames": frames}]
    job = {"name": "job", "rank_count": 3000, "placement": "cyclic", "stacks": stacks}
    (tmp_path / "workload.json").write_text(json.dumps({"node_count": 4, "jobs": [job]}))
    session.start("--workload", tmp_path / "workload.json", mount=False)
    process = session.run("stacks", "job", "--timeout", "60s", "--format", "folded")
    assert process.returncode == 0, process.stderr
    innermost_frames = re.findall(r";(tile_\d+) 1$", process.stdout, re.MULTILINE)
    assert sorted(innermost_frames) == sorted(f"tile_{rank}" for rank in range(3000))


def test_large_writes_of_many_clients_share_a_budget(start_cluster, tmp_path):
    cluster = start_cluster(generate_workload(1), "--export", f"data={tmp_path}:rw", mount=False)
    content = bytes(40 * MEBIBYTE)

    def write_file(index):
        with tgfs.Session(cluster.session_directory) as session:
            session.write_bytes(f"nodes/sim0/files/data/{index}", content)
        path = tmp_path / str(index)
        size = path.stat().st_size
        path.unlink()
        return size

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        assert list(executor.map(write_file, range(8))) == 8 * [len(content)]
    [front_end] = cluster.get_daemons("front_end")
    assert get_peak_mebibytes(front_end) < 256


def get_peak_mebibytes(daemon):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{daemon.pid}/status").read_text())[1]) >> 10


@pytest.mark.parametrize("has_paused_node", [False, True])
def test_pending_writes_wait_within_the_budget(start_cluster, tmp_path, has_paused_node):
    for index in range(64):
        (tmp_path / str(index)).touch()
    options = ("--fan-out", 4, "--memory-budget", 18, "--export", f"data={tmp_path}:rw")
    cluster = start_cluster(generate_workload(8, 1), *options, mount=False)
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(tgfs.Session(cluster.session_directory)) for _ in range(64)]
        files = [
            session.open_file(f"nodes/@all:format=json:timeout=20s/files/data/{index}", os.O_RDWR)
            for index, session in enumerate(sessions)
        ]
        daemons = cluster.get_topology().values()
        initial_peaks = [get_peak_mebibytes(daemon) for daemon in daemons]
        if has_paused_node:
            cluster.pause_daemons("sim7")

        def write_file(file):
            with raises_errno(errno.EIO) if has_paused_node else contextlib.nullcontext():
                file.write_bytes(bytes(MEBIBYTE // 2))
            return json.loads(file.read_bytes())["members"]["ok"]

        with concurrent.futures.ThreadPoolExecutor(len(files)) as executor:
            assert set(executor.map(write_file, files)) == {"sim[0-6]" if has_paused_node else "sim[0-7]"}
    for daemon, initial_peak in zip(daemons, initial_peaks, strict=True):
        assert get_peak_mebibytes(daemon) - initial_peak < 36, daemon


@contextlib.contextmanager
def expect_peak_growth_below(cluster, max_mebibytes, role=None):
    daemons = cluster.get_daemons(role) if role else cluster.get_topology().values()
    initial_peaks = [get_peak_mebibytes(daemon) for daemon in daemons]
    yield
    for daemon, initial_peak in zip(daemons, initial_peaks, strict=True):
        assert get_peak_mebibytes(daemon) - initial_peak < max_mebibytes, daemon


@pytest.mark.parametrize("placement", ["block", "cyclic"])
def test_listing_of_many_ranks_fits_in_a_small_budget(start_cluster, placement):
    cluster = start_cluster(generate_workload(32, 20000, placement=placement), "--memory-budget", 8)
    assert sorted(map(int, os.listdir(cluster.mount / "jobs/sim"))) == list(range(640000))
    names = re.findall(r"\d+", cluster.run("ls", "jobs/sim").stdout)
    assert sorted(map(int, names)) == list(range(640000))


def test_find_stays_within_the_budget_and_keeps_directories_in_use(start_cluster):
    cluster = start_cluster(generate_workload(1, 40000), "--memory-budget", 8)
    job = cluster.mount / "jobs/sim"
    descriptor = os.open(job / "1", os.O_PATH)
    command = ["sh", "-c", "read line; cat status ../3/status"]
    with subprocess.Popen(command, cwd=job / "2", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        with expect_peak_growth_below(cluster, 6):
            listing = subprocess.check_output(
                ["find", job, "-mindepth", "1", "-maxdepth", "1", "-printf", "%s\\n"]
            )
        assert re.findall(rb"rank: (\d+)", shell.communicate()[0]) == [b"2", b"3"]
    assert listing.count(b"\n") == 40000
    assert os.stat("stack", dir_fd=descriptor).st_size == 0
    os.close(descriptor)
    for rank in range(39999, 30000, -10):  # The kernel still has these directories.
        assert f"rank: {rank}\n" in (job / f"{rank}/status").read_text()


def test_working_directory_survives_a_program_that_enters_every_rank(start_cluster):
    cluster = start_cluster(generate_workload(1, 3000), "--memory-budget", 8)
    job = cluster.mount / "jobs/sim"
    command = ["sh", "-c", "read line; cat status"]
    with subprocess.Popen(command, cwd=job / "0", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        subprocess.check_call(["sh", "-ec", "for rank in $(seq 2999); do cd ../$rank; done"], cwd=job / "1")
        assert b"rank: 0\n" in shell.communicate()[0]


def test_connections_beyond_the_budget_are_refused_with_the_cause(start_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(generate_workload(1), "--memory-budget", 8, mount=False)
    with contextlib.ExitStack() as sessions, pytest.raises(OSError, match="memory budget of the front end"):
        for _ in range(5000):
            session = sessions.enter_context(tgfs.Session(cluster.session_directory))
        session.list_directory("")
    wait_until(lambda: cluster.run("ls", "jobs", check=False).returncode == 0, "the release")


def test_large_listing_of_many_nodes_is_refused_within_the_budgets(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "target").touch()
    for index in range(15000):
        os.link(tmp_path / "target", f"{tmp_path}/data/{index:0250}x0")
    options = ("--fan-out", 32, "--memory-budget", 18, "--export", f"data={tmp_path}/data")
    cluster = start_cluster(generate_workload(64, 1), *options)
    with expect_peak_growth_below(cluster, 36):
        process = cluster.run("ls", "nodes/@all:timeout=60s/files/data", check=False)
    assert (process.returncode, "memory budget" in process.stderr) == (1, True)
    cluster.model.check_stacks(cluster.read_job_file("stack"))


def test_large_listing_beside_small_ones_stays_within_the_relays_budget(start_cluster, tmp_path):
    for node in range(8):
        (tmp_path / f"sim{node}").mkdir()
        (tmp_path / f"sim{node}/target").touch()
    for index in range(12000):
        os.link(tmp_path / "sim0/target", f"{tmp_path}/sim0/{index:0250}x0")
    options = ("--fan-out", 4, "--memory-budget", 18, "--export", f"data={tmp_path}/{{node}}")
    cluster = start_cluster(generate_workload(8, 1), *options, mount=False)
    with expect_peak_growth_below(cluster, 18, role="relay"):
        process = cluster.run("ls", "nodes/@all:timeout=60s/files/data", check=False)
    assert (process.returncode, "memory budget of the front end" in process.stderr) == (1, True)


def test_request_is_charged_for_each_link(start_cluster):
    cluster = start_cluster(generate_workload(32, 1), "--fan-out", 32, "--memory-budget", 18, mount=False)
    with tgfs.Session(cluster.session_directory) as session, pytest.raises(OSError, match="memory budget"):
        session.open_file(f"jobs/sim/@all:field={'x' * MEBIBYTE}/status")


def test_daemons_keep_no_long_options(start_cluster):
    cluster = start_cluster(generate_workload(1), mount=False)
    with tgfs.Session(cluster.session_directory) as session, expect_peak_growth_below(cluster, 48):
        for index in range(20):
            session.read_bytes(f"jobs/sim/@all:field={index}{'x' * 2 * MEBIBYTE}/status")


def test_directory_beyond_the_budget_is_refused(small_cluster, tmp_path):
    # Hard links need no inodes, but a file has at most 65,000.
    for index in range(32 * MEBIBYTE // 255 + 1):
        target = tmp_path / f"target{index % 4}"
        if index < 4:
            target.touch()
        os.link(target, f"{tmp_path}/data/{index:0255}")
    process = small_cluster.run("ls", "nodes/sim0/files/data", check=False)
    assert process.returncode == 1
    assert "memory budget of the node server" in process.stderr
    assert small_cluster.run("read", f"nodes/sim0/files/data/{0:0255}").returncode == 0
