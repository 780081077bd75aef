"""Several hosts in Linux namespaces, with a real sshd on each, a real Slurm and a user who is not root."""

import json
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

from tgfs_testing import expand_names

HOSTS = ["n1", "n01", "n001", "gpu-a.rack-1.test", "cn5", "cn6"]
USER_ID = 47001
SHARED_DIRECTORY = "/run/cluster"
HOME_DIRECTORY = f"{SHARED_DIRECTORY}/home"  # Each host has its own.
ENVIRONMENT = {
    "PATH": f"{SHARED_DIRECTORY}/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": HOME_DIRECTORY,
    "TGFS_SESSION": f"{HOME_DIRECTORY}/session",
    "SLURM_CONF": f"{SHARED_DIRECTORY}/slurm.conf",
}
SLURM_CONFIGURATION = f"""\
ClusterName=test
SlurmctldHost=login(192.0.2.1)
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,bf_interval=1
MessageTimeout=3
KillWait=300
MailProg=/bin/true
ReturnToService=2
StateSaveLocation={SHARED_DIRECTORY}/slurmctld
SlurmdSpoolDir={SHARED_DIRECTORY}/slurmd-%n
SlurmdPidFile={SHARED_DIRECTORY}/slurmd-%n.pid
SlurmctldLogFile={SHARED_DIRECTORY}/logs/slurmctld
SlurmdLogFile={SHARED_DIRECTORY}/logs/slurmd-%n
PartitionName=main Nodes=ALL Default=YES
"""


def can_create_hosts():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--mount", "--net", "true"]).returncode == 0


class HostNetwork:
    def __init__(self, binary_directory, hosts):
        self.hosts = hosts
        script = Path(__file__).with_suffix(".sh")
        unshare = ["unshare", "--mount", "--net", "--pid", "--uts", "--mount-proc", "--kill-child"]
        self._process = subprocess.Popen(
            [*unshare, "bash", script, binary_directory, str(USER_ID), *hosts],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=ENVIRONMENT,
            text=True,
        )
        assert self._process.stdout.readline() == "ready\n"
        self._login_pid = int(subprocess.check_output(["pgrep", "--parent", str(self._process.pid)]))

    def close(self):
        self._process.communicate(timeout=30)

    def get_path(self, name):
        """Return the path by which the test reaches `name` in the login host's shared directory."""
        return Path(f"/proc/{self._login_pid}/root{SHARED_DIRECTORY}/{name}")

    def write_file(self, name, content, mode=0o644):
        """Write a file of the user, and return its path on the hosts."""
        path = self.get_path(name)
        path.write_bytes(content.encode())
        path.chmod(mode)
        os.chown(path, USER_ID, USER_ID)
        return f"{SHARED_DIRECTORY}/{name}"

    def start_command(self, *arguments, host="login", as_root=False, stdin=subprocess.DEVNULL):
        prefix = ["nsenter", "--mount", "--net", "--pid", "--uts", "--target"]
        command = [*prefix, str(self._login_pid)]
        if host != "login":
            command += [*prefix, self.get_path(f"pids/{host}").read_text().strip()]
        if not as_root:
            command += [f"--setuid={USER_ID}", f"--setgid={USER_ID}"]
        return subprocess.Popen(
            [*command, "env", f"--chdir={HOME_DIRECTORY}", *map(str, arguments)],
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=ENVIRONMENT,
            text=True,
        )

    def run_command(self, *arguments, expected_status=0, **options):
        process = self.start_command(*arguments, **options)
        output, errors = process.communicate(timeout=120)
        assert expected_status in (None, process.returncode), (
            f"{arguments} exited {process.returncode}: {errors}"
        )
        return subprocess.CompletedProcess(arguments, process.returncode, output, errors)

    def get_daemons(self):
        daemons = json.loads(self.run_command("tgfs", "topology", "--format", "json").stdout)
        return {daemon["name"]: daemon for daemon in daemons}

    def read_group(self, path):
        return json.loads(self.run_command("tgfs", "read", path, expected_status=None).stdout)

    def list_tgfs_processes(self):
        """Return the command lines on all hosts: the login host's PID namespace contains the others."""
        lines = self.run_command("pgrep", "--list-full", "^tgfs", expected_status=None).stdout.splitlines()
        # Only the host's init can collect a reaper that has exited.
        return [line for line in lines if "[tgfs-reaper]" not in line]

    @contextmanager
    def drop_packets(self, hosts, match="", verdict="drop"):
        """Drop the packets that arrive at `hosts` and satisfy the nftables expression `match`."""
        rules = (
            f"table inet test {{ chain input {{ type filter hook input priority 0; {match} {verdict}; }}; }}"
        )
        for host in hosts:
            self.run_command("nft", rules, host=host, as_root=True)
        try:
            yield
        finally:
            for host in hosts:
                self.run_command("nft", "delete table inet test", host=host, as_root=True)

    def start_slurm(self):
        self.write_file("slurm.conf", f"NodeName={','.join(self.hosts)} CPUs=2\n{SLURM_CONFIGURATION}")
        self.run_command("slurmctld", as_root=True)
        for host in self.hosts:
            self.run_command("slurmd", "-N", host, host=host, as_root=True)

    def get_responding_nodes(self):
        return set(expand_names(self.read_group("nodes/@all:format=json/system/loadavg")["members"]["ok"]))

    @contextmanager
    def hide_directory(self, host, directory):
        """Cover `directory` on `host` with an empty one."""
        self.run_command("mount", "-t", "tmpfs", "tmpfs", directory, host=host, as_root=True)
        try:
            yield
        finally:
            self.run_command("umount", "--lazy", directory, host=host, as_root=True)
