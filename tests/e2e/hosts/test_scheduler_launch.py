"""Launch on the jobs of Flux, PBS and LSF, whose commands are mocks, and through the user's own command."""

import base64
import json

import pytest
from host_network import ENVIRONMENT, HOSTS, SHARED_DIRECTORY

from tgfs_testing import wait_until

WITH_MOCKS = f"PATH={SHARED_DIRECTORY}:{ENVIRONMENT['PATH']}"
# Like a scheduler's daemon, it kills the descendants of its command when that exits.
CLEANING_LOGIN = """#!/bin/sh
host=$1; shift
exec ssh $host "unshare --map-current-user --pid --fork --mount-proc $*"
"""
FLUX = """#!/bin/bash
echo "$FLUX_URI $*" >>/run/cluster/flux_calls
[[ $1 == jobs ]] && exec cat /run/cluster/job_state
[[ "$1 $2 $3" == 'exec --jobid=1234 --dir=/' ]] || exit 1
hosts=(cn6 cn5 n1)
# Standard output appears only at the end.
echo "$(ssh "${hosts[${4#--rank=}]}" "$(printf '%q ' "${@:5}")")"
"""
# The command is a child of the job's shell, which outlives it.
FLUX_WITH_SHELL = """#!/bin/bash
[[ $1 == jobs ]] && exec cat /run/cluster/job_state
[[ -e /run/cluster/is_old_flux ]] && { echo 'flux-exec: Error: rank 0: sh: Access denied' >&2; exit 1; }
exec ssh cn5 "exec /run/cluster/flux-shell $(printf '%q ' "${@:5}")"
"""
FLUX_SHELL = """#!/bin/bash
"$@"
exec <&- >&- 2>&-
while [[ ! -e /run/cluster/has_job_ended ]]; do sleep 0.1; done
"""
PBS_NODES = """#!/bin/sh
[ "$*" = '-v cn5 rack1-slot2' ] || exit 1
printf '%s\\n' cn5 '     Mom = cn5.cluster.test' '     state = job-busy' '' rack1-slot2 '     Mom = n01'
"""


def write_query_mock(network, name, output):
    network.write_file("job_state", output)
    network.write_file(name, f"#!/bin/sh\ncat {SHARED_DIRECTORY}/job_state\n", 0o755)


def format_pbs_job(state):
    return (
        f"Job Id: 7.head\n    job_state = {state}\n    exec_host = cn5/0*4+cn5/1*4+n01/0\n    queue = workq\n"
    )


def format_lsf_job(**record):
    return json.dumps({"COMMAND": "bjobs", "JOBS": 1, "RECORDS": [record]}, indent=2)


def test_flux_job_addresses_each_node_by_its_index(network):
    network.write_file("flux", FLUX, 0o755)
    network.write_file("flux_calls", "")
    network.write_file("job_state", "job|1234|RUN|3|cn[6,5],n1\n")
    network.run_command(WITH_MOCKS, "FLUX_URI=local:///instance", "tgfs", "up", "--flux-job", "ƒNH")
    daemons = network.get_daemons()
    assert [daemons[host]["host"] for host in ("cn5", "cn6", "n1")] == ["cn5", "cn6", "n1"]
    network.run_command("kill", "-STOP", daemons["cn5"]["pid"], host="cn5")
    network.run_command(WITH_MOCKS, "FLUX_URI=local:///other", "tgfs", "down", expected_status=3)
    calls = network.get_path("flux_calls").read_text().splitlines()
    assert {call.split()[0] for call in calls} == {"local:///instance"}
    assert sorted(call.split()[4] for call in calls if " exec --jobid" in call) == [
        f"--rank={index}" for index in (0, 1, 1, 2)
    ]


@pytest.mark.parametrize("event", ["down", "job_end"])
def test_daemons_do_not_outlive_the_shell_of_a_flux_job(network, event):
    network.write_file("flux", FLUX_WITH_SHELL, 0o755)
    network.write_file("flux-shell", FLUX_SHELL, 0o755)
    network.write_file("job_state", "job|1234|RUN|1|cn5\n")
    network.get_path("has_job_ended").unlink(missing_ok=True)
    network.run_command(WITH_MOCKS, "tgfs", "up", "--flux-job", "1234")
    assert network.get_responding_nodes() == {"cn5"}
    if event == "down":
        network.run_command(WITH_MOCKS, "tgfs", "down")
    else:
        network.write_file("has_job_ended", "")
    command = ["pgrep", "--runstates=D,R,S,T", "^tgfs"]
    wait_until(lambda: not network.run_command(*command, host="cn5", expected_status=None).stdout)
    network.write_file("has_job_ended", "")
    network.write_file("job_state", "job|1234|INACTIVE||\n")
    network.run_command(WITH_MOCKS, "tgfs", "down", expected_status=None)


def test_refusal_of_an_old_flux_shell_names_the_remedy(network):
    network.write_file("flux", FLUX_WITH_SHELL, 0o755)
    network.write_file("job_state", "job|1234|RUN|1|cn5\n")
    network.write_file("is_old_flux", "")
    errors = network.run_command(WITH_MOCKS, "tgfs", "up", "--flux-job", "1234", expected_status=1).stderr
    network.get_path("is_old_flux").unlink()
    assert "--launcher ssh" in errors


def test_pbs_vnode_stands_for_the_host_of_its_mom(network):
    write_query_mock(network, "qstat", format_pbs_job("R").replace("n01", "rack1-slot2"))
    network.write_file("pbsnodes", PBS_NODES, 0o755)
    network.run_command(WITH_MOCKS, "tgfs", "up", "--pbs-job", "7")
    assert network.get_responding_nodes() == {"cn5", "n01"}


def test_blaunch_gets_a_path_with_shell_characters(network):
    write_query_mock(network, "bjobs", format_lsf_job(STAT="RUN", EXEC_HOST="cn5"))
    network.write_file("blaunch", CLEANING_LOGIN, 0o755)
    path = network.write_file("my $tgfs", f'#!/bin/sh\nexec {SHARED_DIRECTORY}/bin/tgfs "$@"\n', 0o755)
    network.run_command(WITH_MOCKS, "LSB_JOBID=9", "tgfs", "up", "--lsf-job", "9", "--remote-tgfs", path)
    assert network.get_responding_nodes() == {"cn5"}


def test_pbs_job_starts_through_ssh(network):
    write_query_mock(network, "qstat", format_pbs_job("R"))
    network.run_command(WITH_MOCKS, "tgfs", "up", "--pbs-job", "7")
    assert network.get_responding_nodes() == {"cn5", "n01"}


@pytest.mark.parametrize(("current_job", "expected_login_count"), [("9", 2), ("10", 0)])
def test_lsf_job_uses_blaunch_only_inside_it(network, current_job, expected_login_count):
    write_query_mock(network, "bjobs", format_lsf_job(STAT="RUN", EXEC_HOST="4*cn5:cn6:cn6"))
    network.write_file("blaunch", CLEANING_LOGIN, 0o755)
    network.run_command(WITH_MOCKS, f"LSB_JOBID={current_job}", "tgfs", "up", "--lsf-job", "9")
    assert network.get_responding_nodes() == {"cn5", "cn6"}
    assert sum(" hold " in line for line in network.list_tgfs_processes()) == expected_login_count


@pytest.mark.parametrize(
    ("option", "program", "output", "expected_message"),
    [
        ("--flux-job", "flux", "JobID 7 unknown", "cannot find Flux job 7: JobID 7 unknown"),
        ("--flux-job", "flux", "job|7|SCHED||", "Flux job 7 is in state SCHED"),
        ("--flux-job", "flux", "job|7|RUN|3|cn5,cn5,cn6", "has 3 brokers on the 2 hosts"),
        ("--pbs-job", "qstat", "qstat: Unknown Job Id 7.head", "cannot find PBS job 7: qstat: Unknown"),
        ("--pbs-job", "qstat", format_pbs_job("Q"), "PBS job 7 is in state Q"),
        ("--lsf-job", "bjobs", format_lsf_job(ERROR="Job <7> is not found"), "Job <7> is not found"),
        ("--lsf-job", "bjobs", format_lsf_job(STAT="PEND", EXEC_HOST=""), "LSF job 7 is in state PEND"),
        ("--lsf-job", "bjobs", "LSF is down. Please wait ...", "cannot find LSF job 7: LSF is down"),
    ],
)
def test_job_that_does_not_run_is_refused(network, option, program, output, expected_message):
    write_query_mock(network, program, output)
    errors = network.run_command(WITH_MOCKS, "tgfs", "up", option, "7", expected_status=1).stderr
    assert expected_message in errors


def test_end_of_the_job_lets_down_finish(network):
    write_query_mock(network, "qstat", format_pbs_job("R"))
    login = network.write_file("job_ssh", '#!/bin/sh\nexec ssh "$@"\n', 0o755)
    network.run_command(WITH_MOCKS, "tgfs", "up", "--pbs-job", "7", "--ssh-command", login)
    network.run_command("kill", "-KILL", network.get_daemons()["cn5"]["pid"], host="cn5")
    network.write_file("job_ssh", "#!/bin/sh\necho Access denied\n", 0o755)
    assert (
        "state is kept for cn5" in network.run_command(WITH_MOCKS, "tgfs", "down", expected_status=3).stderr
    )
    network.write_file("job_state", "qstat: 7.head Job has finished, use -x or -H\n")
    network.run_command(WITH_MOCKS, "tgfs", "down", expected_status=3)
    assert not network.get_path("home/session/key").exists()


@pytest.mark.parametrize(
    ("state", "is_kept"), [("SIGNALING", True), ("STAGE_OUT", False), ("EXPEDITING", False)]
)
def test_state_after_the_run_of_a_slurm_job_lets_down_finish(network, state, is_kept):
    write_query_mock(network, "squeue", "job|7|RUNNING|cn5|7|100\n")
    login = network.write_file("job_ssh", '#!/bin/sh\nexec ssh "$@"\n', 0o755)
    network.run_command(
        WITH_MOCKS, "tgfs", "up", "--slurm-job", "7", "--launcher", "ssh", "--ssh-command", login
    )
    network.run_command("kill", "-KILL", network.get_daemons()["cn5"]["pid"], host="cn5")
    network.write_file("job_ssh", "#!/bin/sh\necho Access denied\n", 0o755)
    network.write_file("job_state", f"job|7|{state}|cn5|7|100\n")
    network.run_command(WITH_MOCKS, "tgfs", "down", expected_status=3)
    assert network.get_path("home/session/key").exists() == is_kept
    network.write_file("job_ssh", '#!/bin/sh\nexec ssh "$@"\n', 0o755)


def test_launcher_command_that_ends_descendants_keeps_the_daemons_and_the_fan_out(network):
    login = network.write_file("cleaning_login", CLEANING_LOGIN, 0o755)
    network.run_command(
        "tgfs", "up", "--hosts", ",".join(HOSTS), "--fan-out", 3, "--launcher-command", f"{login} {{host}}"
    )
    assert network.get_responding_nodes() == set(HOSTS)
    wait_until(lambda: all(network.get_daemons()[host]["parent"].startswith("relay-") for host in HOSTS))


def test_key_is_on_no_stream_of_a_launcher_command(network):
    record = network.write_file("streams", "")
    script = f'#!/bin/bash\nexec ssh "$@" < <(head -n1 | tee -a {record}; exec cat) > >(tee -a {record})\n'
    login = network.write_file("recording_login", script, 0o755)
    network.run_command("tgfs", "up", "--hosts", "cn5", "--launcher-command", f"{login} {{host}}")
    key = network.get_path("home/session/key").read_text().strip()
    streams = network.get_path("streams").read_text()
    [request] = [base64.b64decode(line.split()[-1]) for line in streams.splitlines() if " request " in line]
    assert b"--role" in request
    assert key.encode() not in request
    assert bytes.fromhex(key) not in request
    assert key not in streams + network.run_command("ps", "axeww", as_root=True).stdout


@pytest.mark.parametrize(
    ("options", "expected_status", "expected_message"),
    [
        (["--hosts", "cn5", "--launcher-command", "ssh"], 2, "'ssh' does not contain {host}"),
        (["--launcher-command", "ssh {host}"], 1, "--launcher-command needs --hosts"),
        (["--hosts", "cn5", "--launcher-command", "absent {host}"], 1, "absent: not found"),
        (["--hosts", "cn5", "--launcher-command", "ssh -n {host}"], 1, "no valid launch request"),
        (["--pbs-job", "1", "--lsf-job", "2"], 2, "excludes"),
        (["--pbs-job", "1", "--launcher", "srun"], 1, "--launcher srun excludes --pbs-job"),
        (["--copy-programs"], 1, "--copy-programs needs hosts"),
    ],
)
def test_bad_launcher_options_name_their_cause(network, options, expected_status, expected_message):
    errors = network.run_command("tgfs", "up", *options, expected_status=expected_status).stderr
    assert expected_message in errors
