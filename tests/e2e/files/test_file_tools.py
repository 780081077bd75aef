import collections
import contextlib
import random
import subprocess

from tgfs_testing import expand_names, wait_until


@contextlib.contextmanager
def run_in_background(cluster, *arguments):
    """Yield the process and the file that receives its standard output."""
    output_path = cluster.directory / "output"
    with output_path.open("w") as output:
        process = subprocess.Popen([cluster.program, *arguments], env=cluster.environment, stdout=output)
    try:
        yield process, output_path
    finally:
        process.kill()
        process.wait()


def unfold_lines(output):
    contents = collections.defaultdict(list)
    for line in output.split("\n")[:-1]:
        nodes, text = line.split(": ", 1)
        for node in expand_names(nodes):
            contents[node].append(text + "\n")
    return {node: "".join(lines) for node, lines in contents.items()}


def test_top_lists_the_largest_values(cluster):
    rule = cluster.workload["jobs"][0]["fields"]["rss_kb"]
    values = sorted((rule["base"] + rank * rule["multiplier"] % rule["modulus"], rank) for rank in range(32))
    cluster.kill_daemons(cluster.get_ancestor_relays("sim0")[0])
    summary, headings, *rows = cluster.run("top", "-k", 3).stdout.splitlines()
    assert summary == "complete: 32 processes, by rss_kb"
    assert headings.split() == ["node", "pid", "job", "rank", "state", "rss_kb"]
    assert [(int(row.split()[5]), int(row.split()[3])) for row in rows] == values[:-4:-1]
    output = cluster.run(
        "top", "sim", "-w", "sim[1-2]", "-s", "rank", "-k", 1, "-n", 2, "--interval", "1ms"
    ).stdout
    assert [line.split()[3] for line in output.splitlines()[2::3]] == ["11", "11"]


def test_grep_folds_lines_and_names_nodes_without_the_file(cluster, directories):
    directories.write_files("log", "ok\nError: /dev/{node} 100%\nerror: /dev/all 100%\n")
    (directories.paths[7] / "log").unlink()
    cluster.kill_daemons(cluster.get_ancestor_relays("sim0")[0])
    process = cluster.run("grep", "-in", "error: /dev/(sim2|all) 100%", "ro/log")
    assert process.stdout == "sim2: 2:Error: /dev/sim2 100%\nsim[0-6]: 3:error: /dev/all 100%\n"
    assert (process.returncode, process.stderr) == (3, "tgfs: sim7: no such file or directory (ENOENT)\n")
    assert cluster.run("grep", "-vc", "ok", "views/debug/log/@all").stdout == "14\n"
    assert cluster.run("grep", "-l", "sim[3-5]", "ro/log", "-w", "sim[0-4]").stdout == "sim[3-4]\n"
    assert cluster.run("grep", "ok", "nodes/sim1/files/ro/log").stdout == "sim1: ok\n"
    assert "ro, rw" in cluster.run("grep", "ok", "/var/log/syslog", check=False).stderr
    assert "missing )" in cluster.run("grep", "(", "ro/log", check=False).stderr


def test_diff_compares_each_version_with_the_majority(cluster, directories):
    directories.write_files("conf", "a\nb\nc\n")
    assert cluster.run("diff", "--exit-code", "ro/conf").stdout == "identical: sim[0-7] (8 of 8)\n"
    for index, content in {5: b"a\n\xff\nc\n", 6: b"a\n\xff\nc\n", 7: b"a\0"}.items():
        (directories.paths[index] / "conf").write_bytes(content)
    cluster.kill_daemons(cluster.get_ancestor_relays("sim6")[0])
    process = cluster.run("diff", "--exit-code", "-U", 0, "ro/conf", check=False)
    assert process.stdout == (
        "--- sim[0-4] (5 of 8)\n+++ sim[5-6] (2 of 8)\n@@ -2,1 +2,1 @@\n-b\n+\\xff\n"
        "--- sim[0-4] (5 of 8)\n+++ sim7 (1 of 8)\nBinary files of 6 and 2 bytes differ from offset 1\n"
    )
    assert process.returncode == 1


def test_tail_prints_more_lines_than_one_batch(cluster, directories):
    lines = [f"{index:0200}\n" for index in range(5000)]
    (directories.paths[0] / "log").write_text("".join(lines))
    (directories.paths[1] / "log").write_text("short\nunterminated")
    process = cluster.run("tail", "-n", 4000, "nodes/@sim[0-1]/files/ro/log")
    assert unfold_lines(process.stdout) == {"sim0": "".join(lines[-4000:]), "sim1": "short\nunterminated\n"}
    assert process.returncode == 0


def test_tail_follows_exactly_once_through_rotation_and_faults(cluster, directories):
    generator = random.Random(1)
    expected = collections.defaultdict(str)

    def append_lines(paths):
        for path in paths:
            text = "".join(
                generator.choice(["same\n", f"{generator.random()}\n"])
                for _ in range(generator.randint(1, 5))
            )
            with (path / "log").open("a") as log:
                log.write(text)
            expected[path.name] += text

    def wait_for_lines(paths):
        def has_all_lines():
            printed = unfold_lines(output_path.read_text())
            assert all(expected[node].startswith(text) for node, text in printed.items())
            return all(printed.get(path.name) == expected[path.name] for path in paths)

        wait_until(has_all_lines, "all lines")

    paths = directories.paths
    append_lines(paths[1:])
    relays = cluster.get_ancestor_relays("sim5")
    with run_in_background(cluster, "tail", "-f", "--interval=1ms", "--timeout=2s", "ro/log") as (
        _,
        output_path,
    ):
        wait_for_lines(paths[1:])
        for relay in relays:
            append_lines(paths)
            cluster.kill_daemons(relay)
            (paths[2] / "log").rename(paths[2] / "log.1")
            append_lines(paths)
            wait_for_lines(paths)
        cluster.pause_daemons("sim0")
        append_lines(paths)
        wait_for_lines(paths[1:])
        cluster.resume_daemons()
        (paths[3] / "log").write_text("truncated\n")
        expected["sim3"] += "truncated\n"
        for _ in range(200):
            append_lines(paths)
        wait_for_lines(paths)


def test_cp_creates_and_replaces_files(cluster, directories, tmp_path):
    source = tmp_path / "program"
    source.touch(0o700)
    for size, destination in [(0, "rw"), (1_300_000, "rw/"), (524_277, "rw/program")]:
        source.write_bytes(random.Random(size).randbytes(size))
        assert cluster.run("cp", source, destination).stdout == f"copied {size} bytes to sim[0-7]\n"
        assert set(directories.read_files("program")) == {source.read_bytes()}
    assert (directories.paths[3] / "program").stat().st_mode & 0o777 == 0o700
    (directories.paths[0] / "bin").mkdir()
    process = cluster.run("cp", source, "rw/bin/")
    assert (process.returncode, process.stderr) == (3, "tgfs: sim[1-7]: no such file or directory (ENOENT)\n")


def test_cp_never_installs_a_damaged_file(cluster, directories, tmp_path):
    content = random.Random(1).randbytes(32 << 20)
    (tmp_path / "data").write_bytes(content)
    directories.write_files("data", "old")
    node, relay = cluster.get_topology()["sim0"], cluster.get_ancestor_relays("sim7")[0]

    def has_temporary_file():
        """It has no name, and is the only file that the node server keeps open for writing."""
        command = ["find", f"/proc/{node.pid}/fd", "-lname", f"{directories.paths[0]}/*", "-perm", "-u=w"]
        return bool(subprocess.run(command, capture_output=True, check=False).stdout)

    with run_in_background(cluster, "cp", "--timeout=5s", tmp_path / "data", "rw/") as (process, _):
        while not has_temporary_file():
            assert process.poll() is None
        cluster.pause_daemons(node)
        cluster.kill_daemons(relay)
        assert process.wait(timeout=120) == 3
    cluster.resume_daemons()
    wait_until(lambda: not has_temporary_file(), "the removal of the temporary file")
    assert directories.read_files("data") == [b"old"] + [content] * 7


def test_tail_follows_a_node_through_restarts(cluster, directories):
    def append_and_wait(line):
        for path in directories.paths:
            with (path / "log").open("a") as log:
                log.write(line)
        wait_until(lambda: [text.endswith(line) for text in read_output().values()] == [True] * 8, line)

    def read_output():
        return unfold_lines(output_path.read_text())

    directories.write_files("log", "")
    with run_in_background(cluster, "tail", "-fn1", "--interval=10ms", "ro/log") as (_, output_path):
        append_and_wait("first\n")
        for line in ("second\n", "third\n"):
            cluster.restart_daemons("sim3")
            append_and_wait(line)
    assert list(read_output().values()) == ["first\nsecond\nthird\n"] * 8


def test_tail_continues_in_a_file_that_was_rotated_during_a_restart(cluster, directories):
    path = directories.paths[3] / "log"
    with run_in_background(cluster, "tail", "-f", "--interval=10ms", "ro/log") as (_, output_path):
        path.write_text("first\n")
        wait_until(lambda: "first" in output_path.read_text(), "the first line")
        cluster.kill_daemons("sim3")
        with path.open("a") as log:
            log.write("second\n")
        path.rename(path.with_suffix(".1"))
        path.write_text("third\n")
        cluster.start_daemons("sim3")
        wait_until(lambda: "third" in output_path.read_text(), "the third line")
    assert unfold_lines(output_path.read_text()) == {"sim3": "first\nsecond\nthird\n"}


def test_grep_searches_a_large_file(cluster, directories):
    directories.write_files("log", "error\n")
    with (directories.paths[2] / "log").open("w") as log:
        log.write(f"{'.' * 1023}\n" * 70_000 + "error\n")
    with (directories.paths[3] / "log").open("w") as log:
        log.seek(70 << 20)  # A hole that is longer than a line may be.
        log.write("\nerror\n")
    process = cluster.run("grep", "--timeout", "60s", "-n", "error", "ro/log")
    assert process.returncode == 0, process.stderr
    assert sorted(process.stdout.splitlines()) == [
        "sim2: 70001:error",
        "sim3: 2:error",
        "sim[0-1,4-7]: 1:error",
    ]
    assert cluster.run("grep", "--tail", "6", "error", "ro/log").stdout == "sim[0-7]: error\n"
    assert cluster.run("grep", "--tail", "3", "^error", "ro/log").stdout == "sim[0-7]: error\n"
