"""Hosts that are only PID and mount namespaces, each with a real node server. They start in milliseconds."""

import subprocess

import psutil

from tgfs_testing.session import Session
from tgfs_testing.waiting import wait_until

UNSHARE = ["unshare", "--pid", "--kill-child", "--mount-proc"]


def can_create_namespace_hosts() -> bool:
    return subprocess.run([*UNSHARE, "true"], check=False).returncode == 0


class NamespaceHosts:
    """Starts the front end of `session`. The node server of host N is named hostN."""

    def __init__(self, session: Session) -> None:
        self.session = session
        self._daemon_program = session.program.with_name("tgfsd")
        self._hosts: list[psutil.Popen] = []
        command = [str(self._daemon_program), "--role", "front_end", "--detach"]
        subprocess.run(command, env=session.environment, stdout=subprocess.DEVNULL, check=True)

    def start_host(self, script: str, variables: dict[str, str] | None = None) -> None:
        """Run the shell `script`, and then the node server."""
        script += f"\n{self._daemon_program} --role node --name host{len(self._hosts)} & wait"
        environment = self.session.environment | {"DEBUGINFOD_URLS": ""} | (variables or {})
        self._hosts.append(
            psutil.Popen([*UNSHARE, "sh", "-c", script], env=environment, stdout=subprocess.DEVNULL)
        )

    def wait_until_joined(self) -> None:
        expected = ["up"] * len(self._hosts)
        wait_until(
            lambda: [node.state for node in self.session.get_daemons("node")] == expected, "the node servers"
        )

    def find_processes(self, index: int, name: str) -> list[psutil.Process]:
        return [process for process in self._hosts[index].children(recursive=True) if process.name() == name]

    def get_counter(self, name: str) -> int:
        return int(self.session.run_json("status", "--format", "json")["counters"][name])

    def close(self) -> None:
        for host in self._hosts:
            host.kill()
            host.wait()
