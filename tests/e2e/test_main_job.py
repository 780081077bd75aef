"""Reading and controlling all ranks of a healthy cluster through the mount."""

import subprocess

import pytest

from tgfs_testing import generate_workload
from tgfs_testing.filter_cases import FILTER_CASES

WORKLOAD_OPTIONS = {
    "scattered": {"node_count": 64},
    "runs": {"layout": "runs"},
    "cyclic": {"placement": "cyclic"},
    "uneven": {"node_count": 37, "ranks_per_node": 5, "placement": "uneven"},
    "one_rank": {"node_count": 1, "ranks_per_node": 1},
    "many_stacks": {"ranks_per_node": 700, "stack_count": 3000},
    "distinct_stacks": {"has_distinct_stacks": True},
}


@pytest.mark.parametrize("workload_name", WORKLOAD_OPTIONS)
def test_every_filter_matches_the_model_after_each_step(start_cluster, workload_name):
    cluster = start_cluster(generate_workload(**WORKLOAD_OPTIONS[workload_name]))
    control = cluster.open_job_file("ctl")
    for name, case in FILTER_CASES.items():
        with cluster.open_job_file(case.file_name, filter=name, **case.options) as group_file:
            for _ in range(2):
                case.check(cluster.model, group_file.read_json())
                cluster.model.check_accounting(control.write_command("step"))
                cluster.model.step()


def test_write_reaches_only_the_selected_job_and_ranks(start_cluster):
    cluster = start_cluster(generate_workload(job_count=3))
    selected = [*range(30, 70), 500]
    report = cluster.open_job_file("ctl", "30-69,500", job="sim2").write_command("step")
    cluster.models["sim2"].check_accounting(report, selected=selected)
    cluster.models["sim2"].step(selected)
    for name, model in cluster.models.items():
        model.check_stacks(cluster.read_job_file("stack", job=name))


def test_stop_and_resume_change_every_state(cluster):
    control, states = cluster.open_job_file("ctl"), cluster.open_job_file("status", field="state")
    for command, expected_state in (("stop", "stopped"), ("resume", "running")):
        cluster.model.check_accounting(control.write_command(command))
        assert [state.strip() for state in cluster.model.check_classes(states.read_json())] == [
            expected_state
        ]


def test_sum_is_exact_beyond_64_bits(start_cluster):
    workload = generate_workload()
    workload["jobs"][0]["fields"]["large"] = {"base": 2**62, "multiplier": 2**61 + 1, "modulus": 2**62 - 57}
    cluster = start_cluster(workload)
    cluster.model.check_number(cluster.read_job_file("status", filter="sum", field="large"), "large")


def test_ranks_beyond_the_job_are_missing_members(cluster):
    report = cluster.read_job_file("stack", "508-515")
    cluster.model.check_stacks(report, selected=range(508, 516), missing=range(512, 516))


def test_command_line_works_without_a_mount(start_cluster):
    cluster = start_cluster(mount=False)
    assert cluster.run("write", "jobs/sim/@all/ctl", stdin="step\n").returncode == 0
    cluster.model.step()
    cluster.model.check_stacks(cluster.run_json("read", cluster.get_job_path("stack")))


def test_cat_and_echo_work_on_the_built_in_job(session, require_fuse):
    session.start("--simulate", 64)
    script = "echo stop > jobs/sim/@all/ctl && cat jobs/sim/@all/stack"
    output = subprocess.check_output(["bash", "-c", script], cwd=session.mount, text=True)
    assert "complete" in output.splitlines()[0]
    classes = session.read_json("jobs/sim/@all:format=json/stack")["result"]
    assert sum(entry["count"] for entry in classes) == 2048
    assert all(entry["members"] in output for entry in classes)
    [state] = session.read_json("jobs/sim/@all:format=json:field=state/status")["result"]
    assert (state["members"], state["content"].strip()) == ("0-2047", "stopped")
