"""One test for each shell script in the subdirectories."""

import os

import pytest

from tgfs_testing import SOURCE_DIRECTORY
from tgfs_testing.cases import find_cases, run_case

CASES = find_cases()
SETUP_TIMEOUT_SECONDS = 300


def create_parameter(case):
    marks = [pytest.mark.timeout(SETUP_TIMEOUT_SECONDS + case.timeout_seconds)]
    if case.headers.get("exclusive") == "yes":
        marks.append(pytest.mark.exclusive)
    if kind := case.headers.get("expected_failure"):
        is_strict = {"strict": True, "race": False}[kind]
        marks.append(pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=is_strict))
    return pytest.param(case, id=case.name, marks=marks)


@pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")
@pytest.mark.parametrize("case", map(create_parameter, CASES))
def test_case(case):
    exit_status, output = run_case(case)
    print(output)
    assert exit_status == 0, output.strip().rpartition("\n")[2]


def test_make_installs_the_packages_of_every_case():
    lists = [SOURCE_DIRECTORY / f"packages/{name}.txt" for name in ("build", "test")]
    installed_names = {name for path in lists for name in path.read_text().splitlines()}
    assert {name for case in CASES for name in case.headers.get("packages", "").split()} <= installed_names
