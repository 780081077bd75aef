"""`tgfs stacks`."""

import contextlib
import html
import json
import os
import re
import signal
import subprocess
import time

import psutil
import pytest

from tgfs_testing import expand_ranges, wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_in_pid_namespace, run_target

MARKUP_FRAME = '</script><img src=x>"a;b\\N&lt;\x1b[2J'
ESCAPED_FRAME = MARKUP_FRAME.replace("\x1b", "\\x1b")


def make_job(name="sim", innermost_frame="spin"):
    stacks = {
        "1": ["main", "halo", innermost_frame],
        "0,2": ["main", "halo"],
        "3-127/2": ["main", "PMPI_Barrier", "poll"],
        "4-62/2": ["main", "PMPI_Barrier", "progress"],
        "64-126/2": ["main", "PMPI_Recv"],
    }
    rules = [{"ranks": ranks, "frames": frames} for ranks, frames in stacks.items()]
    return {"name": name, "rank_count": 128, "placement": "block", "stacks": rules}


@pytest.fixture
def start_jobs(start_cluster):
    return lambda *jobs: start_cluster({"node_count": 4, "jobs": list(jobs or [make_job()])}, mount=False)


def read_report(session, *arguments):
    return session.run_json("stacks", "--format", "json", *arguments)


def summarize_classes(report):
    return [(entry["frames"][-1], entry["count"]) for entry in report["classes"]]


def test_text_shows_tree_and_smallest_classes(start_jobs):
    output = start_jobs().run("stacks", "--ranks", "0-9").stdout
    assert re.sub(r"PID \d+", "PID N", output).splitlines() == [
        "complete: job sim, 10 ranks in 3 classes",
        "",
        "main  [10 ranks: 0-9]",
        "├─ PMPI_Barrier  [7 ranks: 3-9]",
        "└─ halo  [3 ranks: 0-2]",
        "   ├─ (in halo)  [2 ranks: 0,2]",
        "   └─ spin  [1 rank: 1]",
        "",
        "Classes, smallest first:",
        "  spin  [1 rank: 1]",
        "      rank 1 is PID N on sim0",
        "  halo  [2 ranks: 0,2]",
        "      rank 0 is PID N on sim0",
        "  PMPI_Barrier  [7 ranks: 3-9]",
        "      rank 3 is PID N on sim0",
    ]


def test_ranks_option_takes_a_stepped_range(start_jobs):
    assert summarize_classes(read_report(start_jobs(), "--ranks", "0-8/2")) == [
        ("halo", 2),
        ("PMPI_Barrier", 3),
    ]


def test_options_select_frames(start_jobs):
    cluster = start_jobs()
    expected = [("spin", 1), ("halo", 2), ("PMPI_Recv", 32), ("PMPI_Barrier", 93)]
    assert summarize_classes(read_report(cluster)) == expected
    assert summarize_classes(read_report(cluster, "--threads")) == expected
    assert summarize_classes(read_report(cluster, "--cut", "^(?:main|a/b)")) == [("main", 128)]
    assert len(read_report(cluster, "--no-cut")["classes"]) == 5
    with_lines = summarize_classes(read_report(cluster, "--lines"))
    assert re.fullmatch(r"spin at sim\.cpp:\d+", with_lines[0][0])
    assert with_lines[2:] == expected[2:]


def test_json_tree_equals_tree_filter(cluster):
    def index_by_path(tree):
        paths = []
        for node in tree:
            paths.append((None if node["parent"] is None else paths[node["parent"]], node["frame"]))
        return {
            path: (node["count"], list(expand_ranges(node["members"])))
            for path, node in zip(paths, tree, strict=True)
        }

    expected = cluster.read_json("jobs/sim/@all:filter=tree:format=json/stack")["result"]
    assert index_by_path(read_report(cluster, "--no-cut")["tree"]) == index_by_path(expected)


def test_partial_result_names_absent_ranks_in_every_format(start_jobs):
    cluster = start_jobs()
    cluster.run("write", "jobs/sim/@77-79/ctl", stdin="kill\n")
    for output_format in ("text", "json", "dot", "folded", "html"):
        process = cluster.run("stacks", "--format", output_format)
        assert process.returncode == 3
        assert "77-79" in (process.stderr if output_format == "folded" else process.stdout)


def test_ambiguous_or_unknown_job_lists_jobs(start_jobs):
    cluster = start_jobs(make_job("41.0"), make_job("42.0"))
    for arguments in ([], ["4"]):
        process = cluster.run("stacks", *arguments, check=False)
        assert process.returncode == 1
        assert re.findall(r"^  (4\S+) +128", process.stderr, re.MULTILINE) == ["41.0", "42.0"]
    assert read_report(cluster, "42")["job"] == "42.0"


@pytest.mark.parametrize(
    "arguments",
    [("--samples", 0), ("--cut", "("), ("--ranks", "3-1"), ("--timeout", "soon"), ("--format", "xml")],
)
def test_invalid_option_is_usage_error(session, arguments):
    process = session.run("stacks", *arguments, check=False)
    assert process.returncode == 2
    assert arguments[0] in process.stderr


def test_only_a_terminal_gets_the_sets_of_classes_abbreviated(start_jobs):
    cluster = start_jobs()
    command = ["script", "--quiet", "--command", "tgfs stacks", os.devnull]
    terminal_output = subprocess.check_output(
        command, env=cluster.environment, stdin=subprocess.DEVNULL, text=True
    )
    assert ",...]" in terminal_output.split("Classes")[1]
    assert "reading sample 1 of 1" in terminal_output
    assert "..." not in cluster.run("stacks").stdout.split("Classes")[1]


def test_only_a_terminal_gets_a_long_frame_abbreviated(start_jobs):
    frame = "a" + "\u00e9" * 800 + "z"
    cluster = start_jobs(make_job(innermost_frame=frame))
    command = ["script", "--quiet", "--command", "tgfs stacks", os.devnull]
    terminal_output = subprocess.check_output(
        command, env=cluster.environment, stdin=subprocess.DEVNULL, encoding="utf-8"
    )
    assert terminal_output.count(f"{frame[:60]} [...] {frame[-31:]}") == 2
    assert cluster.run("stacks").stdout.count(frame) == 2


def test_classes_with_one_innermost_frame_name_their_callers(start_jobs):
    stacks = {
        "0": "main save barrier wait",
        "1-2": "main train reduce enqueue wait",
        "3-5": "main validate reduce enqueue wait",
        "6-9": "main train load",
        "10-14": "main validate load_labels",
    }
    rules = [{"ranks": ranks, "frames": frames.split()} for ranks, frames in stacks.items()]
    cluster = start_jobs({"name": "sim", "rank_count": 15, "placement": "block", "stacks": rules})
    class_list = cluster.run("stacks").stdout.partition("smallest first:")[2]
    assert re.findall(r"^  (\S.*)  \[", class_list, re.MULTILINE) == [
        "wait via save",
        "wait via train > reduce",
        "wait via validate > reduce",
        "load",
        "load_labels",
    ]
    assert '"callers":["train","reduce"]' in cluster.run("stacks", "--format", "html").stdout


def test_folded_samples_of_a_hung_job_count_its_ranks(start_jobs):
    cluster = start_jobs()
    one_sample = cluster.run("stacks", "--format=folded").stdout
    assert "main;PMPI_Recv 32\n" in one_sample
    assert cluster.run("stacks", "--format=folded", "--samples=6", "--interval=1ms").stdout == one_sample


def test_folded_samples_weight_the_stacks_of_moving_ranks(start_jobs):
    endings = [["solve"], ["solve"], ["solve"], ["exchange"]]
    rules = [{"ranks": "0-127", "frames": ["main"], "endings": endings, "period_ms": 1}]
    cluster = start_jobs({"name": "sim", "rank_count": 128, "placement": "block", "stacks": rules})
    lines = cluster.run("stacks", "--format=folded", "--samples=40", "--interval=2ms").stdout.splitlines()
    weights = {stack: int(weight) for stack, weight in map(str.split, lines)}
    assert 2 < weights["main;solve"] / weights["main;exchange"] < 4.5


def test_frames_stay_text_in_each_format(start_jobs):
    cluster = start_jobs(make_job(innermost_frame=MARKUP_FRAME))
    assert f"{ESCAPED_FRAME}  [1 rank: 1]" in cluster.run("stacks").stdout
    assert read_report(cluster)["classes"][0]["frames"][-1] == ESCAPED_FRAME
    folded_frames = cluster.run("stacks", "--format", "folded").stdout.splitlines()[0].split(";")
    assert folded_frames == ["main", "halo", ESCAPED_FRAME.replace(";", "\\x3b") + " 1"]
    graph = cluster.run("stacks", "--format", "dot").stdout
    assert ESCAPED_FRAME in html.unescape(subprocess.check_output(["dot", "-Tsvg"], input=graph, text=True))


def test_html_page_has_no_control_characters(start_jobs, tmp_path):
    cluster = start_jobs()
    report = read_report(cluster, "--samples", 2, "--interval", "1ms")
    controls = "\x1b\x07\x7f\x85\x9b"
    report["job"] += controls
    report["diagnosis"]["summary"] += controls
    report["classes"][0]["frames"][-1] += controls
    report["classes"][0]["representative"]["host"] += controls
    (tmp_path / "report.json").write_text(json.dumps(report))
    page = cluster.run("stacks", "--load", tmp_path / "report.json", "--format", "html").stdout
    assert re.findall(r"[\x00-\x09\x0b-\x1f\x7f-\x9f]", page) == []


# Uses the page, and replaces it with the visible text after each action.
PAGE_DRIVER = """<script>
const observations = {imageCount: document.images.length};
const readTree = () => document.querySelector("#tree").innerText.split("\\n");
for (const query of ["1", "66", "HALO", "no such function", "rank 1", "0-2", "pmpi_", "5", "128",
                     "1 66", "2-0", ""]) {
  document.querySelector("input").value = query;
  document.querySelector("input").dispatchEvent(new Event("input"));
  observations[query] = [...document.querySelectorAll("td:first-child")].map(cell => cell.textContent);
  observations[`tree ${query}`] = readTree();
  observations[`summary ${query}`] = document.querySelector("#search-summary").textContent;
}
observations.diagnosis = document.querySelector("#diagnosis").innerText;
observations.problems = document.querySelector("#problems").textContent;
document.querySelector("summary").click();
observations.collapsed = readTree();
const enterKey = new KeyboardEvent("keydown", {key: "Enter", cancelable: true});
observations.hasEnterDefault = document.querySelector("summary [tabindex]")?.dispatchEvent(enterKey);
// As the browser does after Back.
document.querySelector("input").value = "66";
addEventListener("pageshow", () => setTimeout(() => {
  observations.restored = [...document.querySelectorAll("td:first-child")].map(cell => cell.textContent);
  document.body.textContent = JSON.stringify(observations);
}));
</script>"""


def observe_page(page, tmp_path):
    (tmp_path / "stacks.html").write_text(page + PAGE_DRIVER)
    command = [
        "chromium",
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--virtual-time-budget=1000",
        f"--user-data-dir={tmp_path}/profile",
    ]
    command += [
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-quic",
    ]
    command += ["--host-resolver-rules=MAP * ~NOTFOUND", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
    document = subprocess.check_output([*command, "--dump-dom", tmp_path / "stacks.html"], text=True)
    return json.loads(html.unescape(re.search("<body>(.*)</body>", document, re.DOTALL)[1]))


def test_html_page_tells_unanswered_ranks_from_absent_ones(start_jobs, tmp_path):
    cluster = start_jobs(make_job() | {"delays": [{"ranks": "5-127/2", "delay_ms": 3_600_000}]})
    observations = observe_page(cluster.run("stacks", "--format", "html").stdout, tmp_path)
    assert re.match(r"no stack from 5,7,[\d,]{,40}…: ", observations["problems"])
    assert observations["summary 5"] == observations["problems"]
    assert observations["summary 128"].startswith("The report has no such rank")


def test_html_page_shows_the_remarks_of_a_stall(start_jobs, tmp_path):
    cluster = start_jobs(make_job())
    report = cluster.run_json("stacks", "-n", 2, "--interval", "1ms", "--format", "json")
    report["diagnosis"] |= {
        "verdict": "stalled",
        "other_activity": [{"members": "0-2", "text": "<b>heartbeat"}],
        "unobserved": [{"members": "1", "text": "a timer"}],
    }
    (tmp_path / "report.json").write_text(json.dumps(report))
    page = cluster.run("stacks", "--load", tmp_path / "report.json", "--format", "html").stdout
    lines = [line for line in observe_page(page, tmp_path)["diagnosis"].splitlines() if line]
    assert lines[0].startswith("stalled, after 2 samples")
    assert lines[-4:] == ["Other activity", "0-2 <b>heartbeat", "Not observed", "1 a timer"]


def test_html_page_searches_and_collapses_in_chromium(start_jobs, tmp_path):
    page = start_jobs(make_job(innermost_frame=MARKUP_FRAME)).run("stacks", "--format", "html").stdout
    observations = observe_page(page, tmp_path)
    assert observations["rank 1"] == [ESCAPED_FRAME]
    assert observations["0-2"] == [ESCAPED_FRAME, "halo"]
    assert observations["summary pmpi_"] == "Ranks with a matching frame: 3-127"
    assert observations["imageCount"] == 0
    assert observations[""] == [ESCAPED_FRAME, "halo", "PMPI_Recv", "PMPI_Barrier"]
    assert observations["66"] == observations["restored"] == ["PMPI_Recv"]
    assert observations["1 66"] == [ESCAPED_FRAME, "PMPI_Recv"]
    assert observations["2-0"] == observations["0-2"]
    assert observations["hasEnterDefault"] is False
    assert observations["HALO"] == [ESCAPED_FRAME, "halo"]
    assert observations["no such function"] == []
    assert observations["tree 1"] == [
        "main 128 ranks: 0-127",
        "halo 3 ranks: 0-2",
        f"{ESCAPED_FRAME} 1 rank: 1",
    ]
    assert observations["collapsed"] == ["main 128 ranks: 0-127"]


def test_samples_separate_moved_ranks(session):
    job = session.directory.name
    script = "import select, time\nprint(flush=True)\n"
    script += "while True: time.sleep(0.03); select.select([], [], [], 0.03)"
    with (
        run_target(STACK_TARGET_PROGRAM, "sleep", job=job, rank=0) as sleeper,
        run_target("/usr/bin/python3", "-c", script, job=job, rank=1),
    ):
        wait_until(lambda: sleeper.status() == psutil.STATUS_SLEEPING)
        report = read_report(session, job, "--samples", 30, "--interval", "7ms")
    assert report["samples"] == {"count": 30, "moved": "1", "unmoved": "0"}
    assert report["classes"][0]["representative"]["pid"] == sleeper.pid


def test_threads_are_cut_separately(session):
    job = session.directory.name
    with run_target(STACK_TARGET_PROGRAM, "thread", job=job) as process:
        wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        report = read_report(session, job, "--threads", "--lines", "--cut", "^(main|spin_forever)")
    assert sorted(summarize_classes(report)) == [("main", 1), ("spin_forever", 1)]


@contextlib.contextmanager
def run_stopped_snapshot(session, job, rank_process):
    command = [
        "env",
        "--default-signal",
        session.program,
        "stacks",
        job,
        "--stop",
        "--samples",
        "2",
        "--interval",
        "100s",
    ]
    with subprocess.Popen(command, env=session.environment, start_new_session=True) as tool:
        wait_until(lambda: rank_process.status() == psutil.STATUS_STOPPED, "the stop of the job")
        yield tool


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_snapshot_resumes_only_ranks_that_it_stopped(session, signal_number):
    session.start(mount=False)
    job = session.directory.name
    with (
        run_target(STACK_TARGET_PROGRAM, "sleep", job=job, rank=0) as running,
        run_target(STACK_TARGET_PROGRAM, "sleep", job=job, rank=1) as stopped,
    ):
        session.run("write", f"jobs/{job}/1/ctl", stdin="stop\n")
        assert session.run("stacks", job, "--stop").returncode == 0
        assert running.status() != psutil.STATUS_STOPPED
        with run_stopped_snapshot(session, job, running) as tool:
            os.killpg(tool.pid, signal_number)
        assert tool.returncode == -signal_number
        timeout_s = 60 if signal_number == signal.SIGKILL else 0
        wait_until(lambda: running.status() != psutil.STATUS_STOPPED, "the resumption", timeout_s)
        assert stopped.status() == psutil.STATUS_STOPPED


def test_lease_outlasts_a_long_snapshot_and_ends_without_resume(session):
    lease_s = 10
    session.start(mount=False)
    job = session.directory.name
    with run_target(STACK_TARGET_PROGRAM, "sleep", job=job) as process:
        with run_stopped_snapshot(session, job, process) as tool:
            time.sleep(lease_s + 1)
            assert process.status() == psutil.STATUS_STOPPED
            for child in psutil.Process(tool.pid).children():
                child.kill()
            tool.kill()
        wait_until(lambda: process.status() != psutil.STATUS_STOPPED, "the end of the lease")


@run_in_pid_namespace
def test_temporary_session_leaves_no_daemon(session):
    def has_daemon():
        processes = [process.info for process in psutil.process_iter(["name", "status"])]
        return any(
            info["name"] in ("tgfs", "tgfsd") and info["status"] != psutil.STATUS_ZOMBIE for info in processes
        )

    assert "no job was found" in session.run("stacks", check=False).stderr
    with run_target(STACK_TARGET_PROGRAM, "sleep", job="only") as process:
        assert "sleep_forever" in session.run("stacks").stdout
        with run_stopped_snapshot(session, "only", process) as tool:
            assert has_daemon()
            tool.kill()
        wait_until(lambda: not has_daemon(), "the end of the temporary sessions")
        assert process.status() != psutil.STATUS_STOPPED
