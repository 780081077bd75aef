"""Launch through a real Flux instance. Debian 12 has none, so TGFS_FLUX_PREFIX names its installation."""

import os

import pytest
from host_network import ENVIRONMENT, HOME_DIRECTORY, HOSTS, SHARED_DIRECTORY

from tgfs_testing import wait_until

FLUX_PREFIX = os.environ.get("TGFS_FLUX_PREFIX")
pytestmark = [pytest.mark.may_skip, pytest.mark.skipif(not FLUX_PREFIX, reason="TGFS_FLUX_PREFIX is not set")]
WITH_FLUX = [f"PATH={FLUX_PREFIX}/bin:{ENVIRONMENT['PATH']}", f"FLUX_URI=local://{HOME_DIRECTORY}/local-0"]
CONFIGURATION = f"""
[bootstrap]
curve_cert = "{SHARED_DIRECTORY}/curve.cert"
default_port = 8050
default_bind = "tcp://192.0.2.1:%p"
default_connect = "tcp://192.0.2.1:%p"
hosts = [{{ host = "login" }}, {{ host = "{",".join(reversed(HOSTS))}" }}]
"""


@pytest.fixture(scope="module")
def flux_network(module_network):
    network = module_network
    network.run_command(WITH_FLUX[0], "flux", "keygen", "curve.cert")
    network.write_file("curve.cert", network.get_path("home/curve.cert").read_text(), 0o600)
    broker = f"flux broker --config-path={network.write_file('flux.toml', CONFIGURATION)}"
    for host in ["login", *HOSTS]:
        script = f"{broker} -Srundir={HOME_DIRECTORY} -Stbon.topo=kary:0 sleep infinity >flux.log 2>&1 &"
        network.run_command(WITH_FLUX[0], "sh", "-c", script, host=host)
    wait_until(
        lambda: network.run_command(*WITH_FLUX, "flux", "run", "true", expected_status=None).returncode == 0
    )
    return network


def submit_job(network):
    hosts = "host:" + ",".join(HOSTS[1:])
    command = [
        "flux",
        "submit",
        "--wait-event=exec.shell.start",
        f"--requires={hosts}",
        "-N5",
        "sleep",
        "600",
    ]
    return network.run_command(*WITH_FLUX, *command).stdout.strip()


def test_daemons_start_on_the_nodes_of_the_job_and_see_its_ranks(network, flux_network):
    job_id = submit_job(network)
    network.run_command(*WITH_FLUX, "tgfs", "up", "--flux-job", job_id, "--fan-out", 3)
    daemons = network.get_daemons()
    assert [daemons[host]["host"] for host in HOSTS[1:]] == HOSTS[1:]
    [job] = network.run_command("tgfs", "ls", "jobs").stdout.split()
    report = network.read_group(f"jobs/{job}/@all:format=json/stack")
    assert (report["status"], report["members"]["ok"]) == ("complete", "0-4")
    network.run_command(*WITH_FLUX, "tgfs", "down")
    wait_until(lambda: not network.list_tgfs_processes(), "the exit of every tgfs process")

    network.run_command(*WITH_FLUX, "tgfs", "up", "--flux-job", job_id)
    network.run_command(*WITH_FLUX, "flux", "cancel", job_id)
    network.run_command(*WITH_FLUX, "flux", "job", "wait-event", job_id, "clean")
    network.run_command(*WITH_FLUX, "tgfs", "down")
    errors = network.run_command(*WITH_FLUX, "tgfs", "up", "--flux-job", job_id, expected_status=1).stderr
    assert "is in state INACTIVE" in errors
    errors = network.run_command(*WITH_FLUX, "tgfs", "up", "--flux-job", "f1234", expected_status=1).stderr
    assert "JobID f1234 unknown" in errors
