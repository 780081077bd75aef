"""One node server reads each file for the session, and another takes over when it fails."""

import contextlib
import http.server
import os
import pty
import re
import signal
import subprocess
import threading

import pytest
from solver_hosts import COMPILE, LINK_DEBUG_FILE, NAMED_CLASSES, STRIP, build_solver

from tgfs_testing import expand_ranges, wait_until

UNNAMED_FRAME = re.compile(r"\[solver\+0x\w+]")


class DebugServer(http.server.ThreadingHTTPServer):
    """A debuginfod server on loopback that has one file. Host N uses the URL /N."""

    def __init__(self, debug_file):
        self.requesting_hosts = []
        self.on_request = lambda host: None
        build_id = re.search(r"Build ID: (\w+)", subprocess.getoutput(f"readelf -n {debug_file}"))[1]
        server, content = self, debug_file.read_bytes()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if build_id not in self.path:
                    self.send_error(404)
                    return
                server.requesting_hosts.append(int(self.path.split("/")[1]))
                server.on_request(server.requesting_hosts[-1])
                with contextlib.suppress(ConnectionError):
                    self.send_response(200)
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)

        super().__init__(("127.0.0.1", 0), Handler)


@pytest.fixture
def debug_server(hosts, tmp_path):
    """Starts three hosts whose stripped executable has its symbols only on this server."""
    program = build_solver(tmp_path, f"{COMPILE}; {STRIP}")
    with DebugServer(tmp_path / "solver.debug") as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        variables = {
            "DEBUGINFOD_URLS": f"http://127.0.0.1:{server.server_port}/{{host}}",
            "DEBUGINFOD_CACHE_PATH": f"{tmp_path}/cache{{host}}",
            "no_proxy": "127.0.0.1",
        }
        hosts.start_hosts([program] * 3, variables=variables)
        yield server
        server.shutdown()


@contextlib.contextmanager
def mount_paused_directory(source, mount_point):
    """Yield the paused server of a file system that shows `source`."""
    mount_point.mkdir()
    with subprocess.Popen(["bindfs", "-f", source, mount_point]) as server:
        try:
            wait_until(mount_point.is_mount, "the mount")
            server.send_signal(signal.SIGSTOP)
            yield server
        finally:
            server.send_signal(signal.SIGCONT)
            server.terminate()


def build_solver_with_remote_debug_file(directory):
    """The debug file is in `storage`, and is looked for in `.debug`."""
    return build_solver(directory, f"{COMPILE}; {LINK_DEBUG_FILE}; mkdir storage; mv solver.debug storage")


def test_one_node_server_opens_the_executable_and_a_warm_read_asks_nothing(hosts, tmp_path):
    program = build_solver(tmp_path)
    hosts.start_hosts([program] * 3)
    assert hosts.read_classes("--timeout", "60s") == NAMED_CLASSES
    node_servers = [hosts.find_processes(index, "tgfsd")[0] for index in range(3)]
    assert sum(str(program) in [file.path for file in node.open_files()] for node in node_servers) == 1
    request_count = hosts.get_counter("symbol_requests")
    assert hosts.read_classes() == NAMED_CLASSES
    assert hosts.get_counter("symbol_requests") == request_count


def test_cut_and_where_see_names_in_a_cold_read(hosts, tmp_path):
    hosts.start_hosts([build_solver(tmp_path)] * 3)
    result = hosts.session.run_json(
        "read", "jobs/solver/@all:where=stack~for_lock:cut=^main:format=json/stack"
    )
    assert result["members"]["ok"] == "1"
    assert result["result"][0]["content"].endswith("\nmain\n")


@pytest.mark.parametrize("build_id", ["sha1", "none"])
def test_two_files_at_one_path_have_their_own_names(hosts, tmp_path, build_id):
    for index, name in enumerate(["first_wait", "other_wait"]):
        build_solver(tmp_path / str(index), f"{COMPILE} -Wl,--build-id={build_id} -Dwait_in_barrier={name}")
    (tmp_path / "bin").mkdir()
    setup = f"mount --bind {tmp_path}/$HOST_INDEX {tmp_path}/bin"
    hosts.start_hosts([tmp_path / "bin/solver"] * 2, setup, {"HOST_INDEX": "{host}"})
    classes = hosts.read_classes()
    assert (classes["0"], classes["2-3"]) == (["main", "first_wait"], ["main", "other_wait"])


def test_only_the_resolver_asks_debuginfod(hosts, debug_server):
    assert hosts.read_classes("--timeout", "60s") == NAMED_CLASSES
    assert hosts.read_classes("--timeout", "60s", "--lines")["1"][1] == "wait_for_lock at solver.c:15"
    assert len(debug_server.requesting_hosts) == 1


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_resolver_fails_during_a_cold_read(hosts, debug_server, fault):
    def fail_first_resolver(host):
        if len(debug_server.requesting_hosts) == 1:
            hosts.find_processes(host, "tgfsd")[0].send_signal(fault)

    debug_server.on_request = fail_first_resolver
    classes = hosts.read_classes("--timeout", "60s")
    assert hosts.last_process.returncode == 3
    frames_by_rank = {rank: frames for ranks, frames in classes.items() for rank in expand_ranges(ranks)}
    assert frames_by_rank == {
        rank: frames
        for ranks, frames in NAMED_CLASSES.items()
        for rank in expand_ranges(ranks)
        if rank // 2 != debug_server.requesting_hosts[0]
    }


def test_silent_debuginfod_server_costs_only_its_own_names(hosts, debug_server):
    may_answer = threading.Event()
    debug_server.on_request = lambda host: may_answer.wait(120)
    classes = hosts.read_classes("--timeout", "60s")
    may_answer.set()
    assert sorted(classes) == sorted(NAMED_CLASSES)
    assert all(UNNAMED_FRAME.fullmatch(frame) for frames in classes.values() for frame in frames)
    assert hosts.last_process.returncode == 3
    assert "DEBUGINFOD_URLS" in hosts.last_process.stdout
    wait_until(lambda: hosts.read_classes() == NAMED_CLASSES, "the downloaded names")


@pytest.mark.usefixtures("require_fuse")
def test_hung_file_gives_offsets_and_right_classes_until_it_answers(hosts, tmp_path):
    program = build_solver_with_remote_debug_file(tmp_path)
    with mount_paused_directory(tmp_path / "storage", tmp_path / ".debug") as server:
        hosts.start_hosts([program] * 3)
        classes = hosts.read_classes()
        assert sorted(classes) == sorted(NAMED_CLASSES)
        assert all(UNNAMED_FRAME.fullmatch(frame) for frames in classes.values() for frame in frames)
        assert '"pause"' in hosts.last_process.stdout
        assert hosts.last_process.returncode == 3
        assert "no node server had read the symbols" in hosts.last_process.stdout
        server.send_signal(signal.SIGCONT)
        assert hosts.read_classes("--timeout", "60s") == NAMED_CLASSES


@pytest.mark.usefixtures("require_fuse")
def test_copy_of_a_hung_file_on_the_same_host_gives_the_names(hosts, tmp_path):
    build_solver_with_remote_debug_file(tmp_path / "0")
    subprocess.run(["sh", "-ec", "mkdir 1; cp 0/solver 0/storage/solver.debug 1"], cwd=tmp_path, check=True)
    with mount_paused_directory(tmp_path / "0/storage", tmp_path / "0/.debug"):
        hosts.start_hosts([f"{tmp_path}/$rank/solver"])
        single_read = hosts.session.run("read", "jobs/solver/0/stack")
        assert UNNAMED_FRAME.search(single_read.stdout)
        assert single_read.returncode == 3
        classes = hosts.read_classes("--timeout", "60s")
        assert classes == {"0": ["main", "wait_in_barrier"], "1": ["main", "wait_for_lock"]}


@pytest.mark.usefixtures("require_fuse")
def test_only_one_host_has_a_debug_file_that_answers(hosts, tmp_path):
    program = build_solver_with_remote_debug_file(tmp_path)
    with mount_paused_directory(tmp_path / "storage", tmp_path / ".debug"):
        (tmp_path / "copy").mkdir()
        os.link(program, tmp_path / "copy/solver")
        os.link(tmp_path / "storage/solver.debug", tmp_path / "copy/solver.debug")
        hosts.start_hosts([program, tmp_path / "copy/solver", program])
        assert hosts.read_classes("--timeout", "60s") == NAMED_CLASSES


@pytest.mark.usefixtures("require_fuse")
def test_terminal_shows_progress(hosts, tmp_path):
    program = build_solver_with_remote_debug_file(tmp_path)
    with mount_paused_directory(tmp_path / "storage", tmp_path / ".debug") as server:
        hosts.start_hosts([program])
        terminal, device = pty.openpty()
        command = [hosts.session.program, "stacks", "solver", "--timeout", "60s"]
        with subprocess.Popen(
            command, env=hosts.session.environment, stdout=subprocess.PIPE, stderr=device
        ) as process:
            os.close(device)
            shown_text = b""
            while b"reading the symbols of 1 file: " not in shown_text:
                shown_text += os.read(terminal, 4096)
            server.send_signal(signal.SIGCONT)
            assert b"wait_for_lock" in process.communicate()[0]
        os.close(terminal)


@pytest.mark.usefixtures("require_fuse")
@pytest.mark.parametrize("file_name", ["variables", "globals/is_done"])
def test_variables_of_a_hung_file_are_partial(hosts, tmp_path, file_name):
    program = build_solver_with_remote_debug_file(tmp_path)
    with mount_paused_directory(tmp_path / "storage", tmp_path / ".debug"):
        hosts.start_hosts([program])
        # The first read ends at its deadline, and the front end ends the later ones sooner.
        for ranks in ("@all:timeout=3s", "@all:timeout=3s", "0"):
            result = hosts.session.run("read", f"jobs/solver/{ranks}/{file_name}", check=False)
            assert ("<debug information not read>" in result.stdout) == (file_name == "variables")
            assert result.returncode == (1 if (ranks, file_name) == ("0", "globals/is_done") else 3)
            assert ranks == "0" or "ETIMEDOUT: 0-1" in result.stdout
