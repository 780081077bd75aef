"""One test for each shell script in the subdirectories, and one for the control of each known issue."""

import os

import pytest

from tgfs_testing import SOURCE_DIRECTORY
from tgfs_testing.cases import REPRODUCED_STATUS, Case, find_cases, run_case

CASES = find_cases()
KNOWN_ISSUES = [case for case in CASES if "expected_failure" in case.headers]
SETUP_TIMEOUT_SECONDS = 300

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")


def create_parameter(case):
    marks = [pytest.mark.timeout(SETUP_TIMEOUT_SECONDS + case.timeout_seconds)]
    if case.headers.get("exclusive") == "yes":
        marks.append(pytest.mark.exclusive)
    return pytest.param(case, id=case.name, marks=marks)


def get_last_line(output):
    return output.strip().rpartition("\n")[2]


@needs_root
@pytest.mark.parametrize("case", map(create_parameter, CASES))
def test_case(case):
    exit_status, output = run_case(case)
    print(output)
    kind = case.headers.get("expected_failure")
    assert kind in (None, "strict", "race")
    if kind and exit_status == REPRODUCED_STATUS:
        pytest.xfail(f"reproduced: {get_last_line(output)}")
    assert exit_status == 0, get_last_line(output)
    assert kind != "strict", "the known issue was not reproduced: remove the header expected_failure"


@needs_root
@pytest.mark.parametrize("case", map(create_parameter, KNOWN_ISSUES))
def test_control_of_known_issue(case):
    exit_status, output = run_case(case, is_control=True)
    print(output)
    assert exit_status == 0, get_last_line(output)


@needs_root
@pytest.mark.parametrize(
    ("commands", "expected_status"),
    [
        ("check_known_issue expect_equal value 1 1", 0),
        ("check_known_issue expect_equal value 1 2", REPRODUCED_STATUS),
        ("check_known_issue expect_equal value 1 1; expect_equal value 1 2", 1),
        ("false; check_known_issue expect_equal value 1 2", 1),
    ],
)
def test_only_the_marked_check_reproduces_an_issue(tmp_path, commands, expected_status):
    (tmp_path / "case.sh").write_text(f'. "$CASE_COMMON"\n{commands}\n')
    assert run_case(Case(tmp_path / "case.sh", {}))[0] == expected_status


def test_make_installs_the_packages_of_every_case():
    lists = [SOURCE_DIRECTORY / f"packages/{name}.txt" for name in ("build", "test")]
    installed_names = {name for path in lists for name in path.read_text().splitlines()}
    assert {name for case in CASES for name in case.headers.get("packages", "").split()} <= installed_names
