"""An open finds the job's current ranks, also right after an equal open."""

from tgfs_testing.processes import STACK_TARGET_PROGRAM, run_target


def test_equal_open_sees_added_replaced_and_exited_ranks(session):
    session.start(mount=False)
    job = session.directory.name

    def read_modes():
        classes = session.run_json("read", f"jobs/{job}/@all:format=json/cmdline")["result"]
        return {item["members"]: item["content"].split()[-1] for item in classes}

    with run_target(STACK_TARGET_PROGRAM, "sleep", job=job, rank=0):
        assert read_modes() == {"0": "sleep"}
        for mode in ("spin", "thread"):
            with run_target(STACK_TARGET_PROGRAM, mode, job=job, rank=1):
                assert read_modes() == {"0": "sleep", "1": mode}
        assert session.run_json("read", f"jobs/{job}/@all:format=json/cmdline")["member_count"] == 1
