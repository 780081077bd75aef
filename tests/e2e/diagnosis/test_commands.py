"""`tgfs diagnose` and `watch`, saved reports, and the evidence files."""

import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import tgfs
from tgfs_testing import wait_until
from tgfs_testing.processes import run_in_pid_namespace, run_target

FORMATS = ["text", "json", "dot", "folded", "html"]
EXIT_HUNG = 4
EXIT_STALLED = 5
DEADLOCK = "import threading; threading.Event().wait()"
SPINNING_RANK = 8 * 32 * 5 // 13


def run_python(source, rank=0):
    return run_target(sys.executable, "-c", source, job="job", rank=rank)


@pytest.fixture
def simulation(session):
    session.start("--simulate", 8, mount=False)
    return session


def test_simulated_culprit_comes_first_in_each_format(simulation):
    options = ["--samples", 2, "--interval", "1ms"]
    diagnosis = simulation.run_json("diagnose", *options, "--format", "json")["diagnosis"]
    suspect = diagnosis["suspects"][0]
    assert (diagnosis["verdict"], suspect["members"]) == ("stalled", str(SPINNING_RANK))
    assert suspect["representative"]["host"] == f"sim{SPINNING_RANK // 32}"
    assert suspect["frames"][-1].startswith("amr::spin_on_lock at sim.cpp:")
    text = simulation.run("diagnose", *options).stdout
    assert text.startswith("stalled, after 2 samples in ")
    assert suspect["reason"] in text
    assert suspect["reason"] in simulation.run("diagnose", *options, "--format", "html").stdout
    assert "diagnosis" not in simulation.run_json("stacks", "--format", "json")


def test_dead_node_makes_its_ranks_unobserved(simulation):
    simulation.kill_daemons(f"sim{SPINNING_RANK // 32}")
    diagnosis = simulation.run_json("stacks", "-n", 2, "--format", "json")["diagnosis"]
    assert diagnosis["verdict"] == "undetermined"
    assert [suspect["members"] for suspect in diagnosis["suspects"]] == ["96-127"]


@pytest.mark.parametrize("output_format", FORMATS)
def test_saved_report_renders_as_the_job_did(simulation, tmp_path, output_format):
    simulation.kill_daemons("sim1")
    wait_until(lambda: simulation.get_topology()["sim1"].state == "down", "the detection of the crash")
    live = simulation.run("stacks", "--lines", "--format", output_format)
    path = tmp_path / "report.json"
    text = simulation.run("stacks", "--lines", "--format", "json").stdout
    path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
    simulation.run("down")
    loaded = simulation.run("stacks", "--load", path, "--format", output_format)
    assert (loaded.stdout, loaded.stderr, loaded.returncode) == (live.stdout, live.stderr, 3)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.4.0"])
def test_report_of_a_release_opens_whole(session, release):
    path = Path(__file__).parent / f"report_{release}.json"
    saved = json.loads(path.read_text())
    loaded = session.run_json("stacks", "--load", path, "--format", "json")
    if "diagnosis" in saved:
        for key in {"waits", "other_activity", "unobserved"} - saved["diagnosis"].keys():
            assert loaded["diagnosis"].pop(key) == []
        for key in ("suspect_members", "hosts", "has_shared_host", "shared_communicator", "connections"):
            assert not loaded["diagnosis"].pop(key)
        for suspect in loaded["diagnosis"]["suspects"]:
            assert (suspect.pop("hosts"), suspect.pop("devices")) == ("", [])
    assert {key: loaded[key] for key in saved} == saved


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "not a report"),
        ("[1]", "not a report"),
        ('{"job": "a"}', "'samples'"),
        ('{"version": 9}', "version 9"),
        ('{"version": 2} {"version": 2', "not a report"),
    ],
)
def test_bad_report_is_refused_with_the_cause(session, tmp_path, content, message):
    (tmp_path / "bad.json").write_text(content)
    result = session.run("stacks", "--load", tmp_path / "bad.json", check=False)
    assert (result.returncode, message in result.stderr) == (1, True), result.stderr


def test_null_for_any_value_never_crashes(simulation, tmp_path):
    report = simulation.run_json("stacks", "-n", 2, "--interval", "1ms", "--format", "json")
    diagnosis, path = report["diagnosis"], tmp_path / "report.json"
    for item in [
        report,
        diagnosis,
        diagnosis["suspects"][0],
        report["classes"][0],
        report["classes"][0]["representative"],
    ]:
        for key, value in list(item.items()):
            item[key] = None
            path.write_text(json.dumps(report))
            assert simulation.run("stacks", "--load", path, check=False).returncode in (0, 1), key
            item[key] = value


def test_comparison_names_the_ranks_that_moved(simulation, tmp_path):
    earlier = tmp_path / "earlier.json"
    earlier.write_text(simulation.run("stacks", "--format", "json").stdout)
    simulation.run("write", f"jobs/sim/@{SPINNING_RANK}/ctl", "step")
    simulation.run("write", "jobs/sim/@0/ctl", "kill")
    changes = simulation.run_json("stacks", "--compare", earlier, "--format", "json")
    assert (changes["moved"], changes["only_earlier"], changes["only_later"]) == (str(SPINNING_RANK), "0", "")
    by_frame = {stack["frames"][-1]: (stack["left"], stack["entered"]) for stack in changes["stacks"]}
    assert by_frame["amr::spin_on_lock"] == (str(SPINNING_RANK), "")
    assert by_frame["PMPI_Sendrecv"] == ("", str(SPINNING_RANK))
    assert f"Moved: [1 rank: {SPINNING_RANK}]" in simulation.run("stacks", "--compare", earlier).stdout


@pytest.mark.parametrize(
    ("later_frame", "expected"),
    [
        ("step #3fa9c2d1 at a.c:1", ("", "0")),
        ("step #2 at a.c:1", ("", "0")),
        ("step #3fa9c2d1 at a.c:2", ("0", "")),
    ],
)
def test_function_ids_alone_do_not_prove_movement(simulation, tmp_path, later_frame, expected):
    report = simulation.run_json("stacks", "--ranks", "0", "--format", "json")
    assert report["session_id"] == simulation.run_json("stacks", "--format", "json")["session_id"]
    for name, frame in (("earlier", "step at a.c:1"), ("later", later_frame)):
        report["classes"][0]["frames"] = ["main", frame]
        (tmp_path / name).write_text(json.dumps(report))
    changes = simulation.run_json(
        "stacks", "--load", tmp_path / "later", "--compare", tmp_path / "earlier", "--format", "json"
    )
    assert (changes["moved"], changes["undecided"], changes["unmoved"]) == (*expected, "")


def start_watch(session, report_path, *options):
    command = [session.program, "watch", "--after", "1s", "--output", report_path, *options]
    return subprocess.Popen(
        command, env=session.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


@run_in_pid_namespace
def test_watch_exits_on_a_stall_only_after_the_work(session, tmp_path):
    source = (
        "import os, select\nprint(flush=True)\ntotal = step = 0\n"
        "while not select.select([0], [], [], 0)[0]:\n"
        "    for _ in range(9999): step += 1; total += step ** 0.5\n"
        "os.read(os.pipe()[0], 1)"
    )
    report_path = tmp_path / "report.json"
    with start_watch(session, report_path, "--exit-on=stalled") as watch, run_python(source) as rank:
        wait_until(lambda: rank.cpu_times().user > 2.5, "work for more than twice the timeout")
        assert watch.poll() is None
        rank.stdin.write(b"\n")
        assert watch.communicate()[0].startswith("stalled")
        assert watch.returncode == EXIT_STALLED
    assert (
        "<module> at <string>:6" in session.run("stacks", "--load", report_path).stdout.split("complete:")[0]
    )


def wait_for_log_line(watch, text):
    assert any(text in line for line in watch.stderr), f"tgfs watch has exited without logging {text!r}"


@run_in_pid_namespace
def test_watch_reports_each_stall_once_and_exits_for_the_hang(session, tmp_path):
    source = (
        "import os, select\nprint(flush=True)\nos.read(0, 1)\ntotal = step = 0\n"
        "while not select.select([0], [], [], 0)[0]:\n"
        "    for _ in range(9999): step += 1; total += step ** 0.5\n"
        f"os.read(0, 1)\nos.read(0, 1)\n{DEADLOCK}"
    )
    session.start(mount=False)
    with (
        run_python(source) as rank,
        (tmp_path / "reports").open("w") as output,
        subprocess.Popen(
            [session.program, "watch", "--after", "1s", "--output", f"/dev/fd/{output.fileno()}"],
            env=session.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            pass_fds=[output.fileno()],
            text=True,
        ) as watch,
    ):
        for text in ["the watch goes on", "no longer observed", "the watch goes on"]:
            wait_for_log_line(watch, text)
            rank.stdin.write(b"\n")
        verdicts = re.findall(r"^(\w+), after \d+ samples", watch.communicate()[0], re.MULTILINE)
    assert (verdicts, watch.returncode) == (["stalled", "stalled", "hung"], EXIT_HUNG)
    assert session.run("stacks", "--load", tmp_path / "reports").stdout.startswith("hung")


@run_in_pid_namespace
def test_remarks_of_a_stall_are_saved_and_shown(session, tmp_path):
    source = (
        "import os, threading, time\n"
        "def send_heartbeats():\n"
        "    while True: time.sleep(0.05)\n"
        "threading.Thread(target=send_heartbeats).start(); print(flush=True); os.read(0, 1)"
    )
    path = tmp_path / "report.json"
    with run_python(source):
        path.write_text(session.run("diagnose", "--format", "json").stdout)
    report = json.loads(path.read_text())
    assert (report["version"], report["diagnosis"]["verdict"]) == (3, "stalled")
    assert session.run_json("stacks", "--load", path, "--format", "json") == report
    (activity,) = report["diagnosis"]["other_activity"]
    assert (activity["members"], "send_heartbeats" in activity["text"]) == ("0", True)
    text = session.run("stacks", "--load", path).stdout
    assert f"Other activity:\n  [1 rank: 0]  {activity['text']}\n" in text
    assert f"Not observed:\n  [1 rank: 0]  {report['diagnosis']['unobserved'][0]['text']}\n" in text
    assert session.run("stacks", "--load", path, "--compare", path).stdout.startswith("earlier: stalled")


def wait_for_first_sample(session):
    """The watch holds the ranks and their evidence open. A listing of the jobs briefly opens one group."""
    wait_until(lambda: session.count_open_groups() >= 2, "the first sample")


@run_in_pid_namespace
def test_watch_ends_with_the_job(session, tmp_path):
    session.start(mount=False)
    with run_python("import time; print(flush=True); time.sleep(600)") as rank:
        watch = start_watch(session, tmp_path / "report.json")
        wait_for_first_sample(session)
        rank.terminate()
        rank.wait()
    assert watch.communicate()[0] == ""
    assert (watch.returncode, list(tmp_path.iterdir())) == (0, [])


@run_in_pid_namespace
def test_watch_fails_if_a_restart_cannot_be_excluded(session, tmp_path):
    def run_rank(rank):
        variables = ["MASTER_ADDR=head", "MASTER_PORT=1", "WORLD_SIZE=2", f"RANK={rank}"]
        return run_target("env", *variables, "sh", "-c", "echo; exec sleep 600")

    session.start(mount=False)
    # The launcher is the parent of rank 0, which is ambiguous.
    with run_rank(0), run_rank(0), run_rank(1):
        watch = start_watch(session, tmp_path / "report.json")
        wait_for_first_sample(session)
        watch.send_signal(signal.SIGSTOP)
    watch.send_signal(signal.SIGCONT)
    assert "its launcher could not be read" in watch.communicate()[1]
    assert watch.returncode == 1


@run_in_pid_namespace
def test_wait_has_equal_text_for_equal_situations(session, tmp_path):
    os.mkfifo(tmp_path / "input")
    source = (
        "import os, threading, time\n"
        "threading.Thread(target=time.sleep, args=(50,)).start()\n"
        f"print(flush=True); os.read(os.open('{tmp_path}/input', os.O_RDWR), 1)"
    )
    expected = (
        f"thread 0\n  waits_for: pipe\n  system_call: read\n  object: {tmp_path}/input\n"
        "thread 1\n  waits_for: sleep\n  system_call: clock_nanosleep\n  timeout_ms: 60000\n"
    )
    session.start(mount=False)
    with run_python(source, 0), run_python(source, 1) as rank:

        def read_classes():
            classes = session.run_json("read", "jobs/job/@all:format=json/wait")["result"]
            return {item["members"]: item["content"] for item in classes}

        wait_until(lambda: read_classes() == {"0-1": expected}, "equal waits")
        rank.suspend()
        wait_until(lambda: rank.status() == psutil.STATUS_STOPPED, "the stop")
        assert read_classes()["1"].startswith("thread 0\n  waits_for: resume\n")


@run_in_pid_namespace
def test_progress_tells_a_changed_state_from_a_spin(session):
    session.start(mount=False)
    with (
        run_python("print(flush=True)\nflag = False\nwhile not flag: flag = False", 0),
        run_python("print(flush=True)\nstep = 0\nwhile True: step += 1", 1),
    ):

        def read_classes():
            classes = session.run_json("read", "jobs/job/@all:field=state_changed:format=json/progress")[
                "result"
            ]
            return {item["members"]: item["content"].strip() for item in classes}

        assert read_classes() == {"0-1": "unknown"}
        wait_until(
            lambda: read_classes() == {"0": "false", "1": "true"}, "a change of only the counting rank"
        )


@run_in_pid_namespace
def test_children_appear_below_their_rank(session):
    source = (
        "import os\ndef load_batch(): os.read(0, 1)\ndef wait_for_batch(): os.wait()\n"
        "if os.fork() == 0: print(flush=True); load_batch(); os._exit(0)\nwait_for_batch()"
    )
    session.start(mount=False)
    with run_python(source, 0), run_python(source, 1):

        def has_nested_stack():
            lines = session.run("stacks", "--children", "--format", "folded").stdout.splitlines()
            nested = [line.split(";[child process];") for line in lines if "[child process]" in line]
            return [
                ("wait_for_batch" in rank, "load_batch" in child, child[-2:]) for rank, child in nested
            ] == [(True, True, " 2")]

        wait_until(has_nested_stack, "the child's stack below its rank's")


@run_in_pid_namespace
def test_watch_follows_a_restart_under_another_job_name(session, tmp_path):
    """The launcher has torchrun's name and variables, and starts one attempt for each line of its input."""
    launcher = tmp_path / "torchrun"
    launcher.write_text(
        "import subprocess, sys\n"
        "for attempt, source in enumerate(sys.stdin):\n"
        "    env = dict(RANK='0', WORLD_SIZE='1', MASTER_ADDR='host', MASTER_PORT=str(attempt + 1))\n"
        "    env.update(TORCHELASTIC_RESTART_COUNT=str(attempt))\n"
        "    subprocess.run([sys.executable, '-c', source], env=env)\n"
        "    print(flush=True)\n"
    )
    session.start(mount=False)
    with psutil.Popen(
        [sys.executable, launcher], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as agent:
        agent.stdin.write(b"import time; time.sleep(600)\n")
        with start_watch(session, tmp_path / "report.json") as watch:
            wait_for_log_line(watch, "is stalled")
            agent.children()[0].kill()
            agent.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                watch.wait(timeout=1)
            agent.stdin.write(f"{DEADLOCK}\n".encode())
            assert "\nhung, after" in watch.communicate()[0]
        agent.children()[0].kill()


def test_each_open_evidence_file_of_a_named_group_has_its_own_history(simulation):
    with (
        tgfs.Session(simulation.session_directory) as client,
        client.create_group("jobs/sim/@0-3") as group,
        client.open(f"{group}/@1-2/evidence") as evidence,
    ):
        assert b"activity: unknown" in evidence.read_bytes()
        assert b"activity: idle" in evidence.read_bytes()
        assert b"activity: unknown" in client.read_bytes(f"{group}/@1-2/evidence")


def test_cycle_of_a_wrong_tag_is_in_each_format(session, tmp_path):
    def make_stack(ranks, **operation):
        return {"ranks": ranks, "frames": ["main", "PMPI_Sendrecv"], "operations": [operation]}

    stacks = [
        make_stack("0-1,3-63", kind="receive", peer=-1, tag=5),
        make_stack("2", kind="send", peer=1, tag=777),
    ]
    workload, report = tmp_path / "workload.json", tmp_path / "report.json"
    job = {"name": "ring", "rank_count": 64, "placement": "block", "stacks": stacks}
    workload.write_text(json.dumps({"node_count": 4, "jobs": [job]}))
    session.start("--workload", workload, mount=False)
    report.write_text(session.run("diagnose", "-n", 2, "--interval", "1ms", "--format", "json").stdout)
    diagnosis = session.run_json("stacks", "--load", report, "--format", "json")["diagnosis"]
    assert diagnosis["suspects"][0]["reason"].startswith(
        "Rank 2 sends tag 777 to rank 3, which receives tag 5"
    )
    assert {(wait["members"], wait["waits_for"]) for wait in diagnosis["waits"]} == {("2", "3"), ("3", "2")}
    for output_format in ["text", "html"]:
        assert (
            "MPI_Sendrecv (send, tag 777)"
            in session.run("stacks", "--load", report, "--format", output_format).stdout
        )
