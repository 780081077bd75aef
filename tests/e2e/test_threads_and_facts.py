"""`threads/N/` and the facts about a process, as groups."""

import contextlib

from tgfs_testing import wait_until
from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_in_pid_namespace, run_target


def read_classes(session, path):
    report = session.run_json("read", path)
    assert report["status"] == "complete", report
    return {entry["members"]: entry["content"] for entry in report["result"]}


@run_in_pid_namespace
def test_threads_and_facts_merge(session, require_fuse):
    with contextlib.ExitStack() as stack:
        for rank, value in enumerate(["secret-a", "secret-b", "secret-a"]):
            command = ["env", f"TOKEN={value}", STACK_TARGET_PROGRAM, "two-threads"]
            stack.enter_context(run_target(*command, job="job", rank=rank))
        session.start()
        group = "jobs/job/@all:format=json"
        tokens = read_classes(session, f"{group}:field=TOKEN/environment")
        assert {members: token.strip() for members, token in tokens.items()} == {
            "0,2": "secret-a",
            "1": "secret-b",
        }
        for name in ("limits", "affinity", "descriptors"):
            assert read_classes(session, f"{group}/{name}").keys() == {"0-2"}
        wait_until(
            lambda: read_classes(session, f"{group}/threads/1/stack").keys() == {"0-2"}, "equal stacks"
        )
        assert session.run_json("read", f"{group}/threads/@all/stack")["member_count"] == 9
        waiters = session.run_json("read", f"{group}/threads/@all:where=name=waiter/stack")
        assert (
            waiters["members"]["ok"] == session.run_json("read", f"{group}/threads/@1/stack")["members"]["ok"]
        )
        assert "name: waiter\n" in (session.mount / "jobs/job/1/threads/1/status").read_text()

        session.run("mkdir", "groups/waiters")
        session.run("write", "groups/waiters/select", "jobs/job/@all/threads/1")
        session.run("write", "jobs/job/1/ctl", "signal USR1")
        wait_until(lambda: session.run("ls", "jobs/job/1/threads").stdout == "0\n1\n", "the thread's exit")
        report = session.run_json("read", "groups/waiters/@all:format=json/stack")
        assert report["members"]["ok"] == "0,2"
        assert [(error["members"], error["error"]) for error in report["errors"]] == [("1", "ESRCH")]

        for command in (["stacks"], ["diagnose", "--samples", 2]):
            for output_format in ("json", "html"):
                saved_report = session.run(*command, "job", "--format", output_format, check=False).stdout
                assert "spin_forever" in saved_report or "run_two_threads" in saved_report
                assert "secret-" not in saved_report
