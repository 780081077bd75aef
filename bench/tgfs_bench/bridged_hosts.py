"""A simulated cluster whose hosts are network namespaces on one bridge. It needs root."""

import contextlib
import os
import secrets
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tgfs_testing import SimulatedCluster

MAX_HOST_COUNT = 250
FRONT_END_ADDRESS = "10.87.0.1:7000"
FAN_OUT = 32
NAMESPACE_VARIABLE = "TGFS_BENCH_HAS_NAMESPACES"


def enter_namespaces() -> None:
    """Start this program again in new network and PID namespaces, so that its exit ends every daemon."""
    if NAMESPACE_VARIABLE not in os.environ:
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
        init = ["bash", "-c", '"$@"; exit', "bash"]  # Reaps the daemons.
        os.execvpe("unshare", [*unshare, *init, *sys.orig_argv], os.environ | {NAMESPACE_VARIABLE: "1"})


def assign_daemons(node_count: int, host_count: int, fan_out: int, level_shift: int) -> dict[int, list[str]]:
    """Give each host from 1 on an equal share of each level of the tree. Host 1 has a top-level relay.

    Each level starts `level_shift` hosts after the one above it.
    """
    level_sizes = [node_count]
    while level_sizes[0] > fan_out:
        level_sizes.insert(0, -(-level_sizes[0] // fan_out))
    names_by_host = defaultdict(list)
    for level, size in enumerate(level_sizes):
        prefix, base = ("sim", 0) if level == len(level_sizes) - 1 else ("relay", sum(level_sizes[:level]))
        for index in range(size):
            host = 1 + (index * host_count // size + level * level_shift) % host_count
            names_by_host[host].append(f"{prefix}{base + index}")
    return names_by_host


def run_ip_commands(commands: Iterable[str], *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class BridgedHosts:
    """Host 0 has the front end. Needs `enter_namespaces`."""

    def __init__(
        self, cluster: SimulatedCluster, host_count: int, fan_out: int = FAN_OUT, level_shift: int = 0
    ) -> None:
        self.cluster = cluster
        self.fan_out = fan_out
        self.names_by_host = assign_daemons(cluster.workload["node_count"], host_count, fan_out, level_shift)
        run_ip_commands(["link set lo up", "link add br0 type bridge", "link set br0 up"])
        self._namespace_pids: list[int] = []
        for host in range(host_count + 1):
            self._add_host(host)

    def _add_host(self, host: int) -> None:
        command = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        holder = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert holder.stdout is not None
        holder.stdout.readline()
        self._namespace_pids.append(holder.pid)
        peer = f"peer name eth0 netns {holder.pid}"
        run_ip_commands([f"link add veth{host} type veth {peer}", f"link set veth{host} master br0 up"])
        # Without segmentation offload, a loss rate applies to packets of at most 1,500 bytes.
        commands = [f"link set {device} mtu 1500 gso_max_segs 1 up" for device in ("lo", "eth0")]
        run_ip_commands([*commands, f"address add 10.87.0.{host + 1}/24 dev eth0"], *self._get_prefix(host))

    def _get_prefix(self, host: int) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._namespace_pids[host]}/ns/net"]

    def _run_command(self, host: int, *command: object) -> None:
        arguments = [*self._get_prefix(host), *map(str, command)]
        subprocess.run(arguments, env=self.cluster.environment, stdout=subprocess.DEVNULL, check=True)

    def start_session(self, *further_options: str) -> None:
        cluster = self.cluster
        key_file = cluster.directory / "key"
        key_file.touch(0o600)
        key_file.write_text(secrets.token_hex(32))
        cluster.mount.mkdir()
        options = [
            "--workload",
            cluster.workload_path,
            "--key-file",
            key_file,
            "--fan-out",
            self.fan_out,
            *further_options,
        ]
        front_end_options = ["--front-end-only", "--listen", FRONT_END_ADDRESS, "--mount", cluster.mount]
        self._run_command(0, "tgfs", "up", *options, *front_end_options)
        command = ["tgfsd", "--role", "simulation", *options, "--join", FRONT_END_ADDRESS, "--detach"]

        def start_daemons(host: int) -> None:
            self._run_command(host, *command, "--daemons", ",".join(self.names_by_host[host]))

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(start_daemons, self.names_by_host))
        cluster.run("status", "--wait", "100s")

    def limit_bandwidth(self, megabits_per_second: int) -> None:
        """Limit what each host sends to others. With segmentation offload, the bridge is faster than that."""
        shaper = f"tbf rate {megabits_per_second}mbit burst 256kb limit 16mb".split()
        for host in range(len(self._namespace_pids)):
            run_ip_commands(
                [f"link set {device} gso_max_segs 65535" for device in ("lo", "eth0")],
                *self._get_prefix(host),
            )
            self._run_command(host, "tc", "qdisc", "add", "dev", "eth0", "root", *shaper)

    @contextlib.contextmanager
    def limit_packet_rate(self, packets_per_second: int) -> Iterator[None]:
        """Queue what each host sends to others. Each packet counts as 2,048 bytes, whatever its size."""
        shaper = f"tbf mpu 2048 rate {packets_per_second * 2048}bps burst 16kb limit 64mb".split()
        hosts = range(len(self._namespace_pids))
        for host in hosts:
            self._run_command(host, "tc", "qdisc", "add", "dev", "eth0", "root", *shaper)
        yield
        for host in hosts:
            self._run_command(host, "tc", "qdisc", "delete", "dev", "eth0", "root")

    def count_sent_bytes(self) -> list[int]:
        """Return what each host has sent to others, with headers."""
        tables = [Path(f"/proc/{pid}/net/dev").read_text() for pid in self._namespace_pids]
        return [int(table.partition("eth0:")[2].split()[8]) for table in tables]

    @contextlib.contextmanager
    def drop_packets(self, table: str, match: str) -> Iterator[None]:
        """Each host drops the packets that the nftables expression `match` selects.

        Loopback is included, because the daemons of one host stand for separate machines.
        """
        hosts = range(len(self._namespace_pids))
        chain = f"chain input {{ type filter hook input priority 0; {match} drop; }}"
        for host in hosts:
            self._run_command(host, "nft", f"table inet {table} {{ {chain}; }}")
        yield
        for host in hosts:
            self._run_command(host, "nft", f"delete table inet {table}")

    @contextlib.contextmanager
    def disconnect_hosts(self, hosts: list[int]) -> Iterator[None]:
        """A port without a bridge keeps its carrier, so senders get no error until ARP entries expire."""
        run_ip_commands(f"link set veth{host} nomaster" for host in hosts)
        yield
        run_ip_commands(f"link set veth{host} master br0" for host in hosts)

    def count_sent_packets(self) -> Counter[str]:
        """Return the totals of `tcp_segments`, `connections` and `datagrams` over all hosts."""
        counts: Counter[str] = Counter()
        for pid in self._namespace_pids:
            rows = [line.split() for line in Path(f"/proc/{pid}/net/snmp").read_text().splitlines()]
            tables = {
                names[0]: dict(zip(names, values, strict=True))
                for names, values in zip(rows[::2], rows[1::2], strict=True)
            }
            counts["tcp_segments"] += int(tables["Tcp:"]["OutSegs"]) + int(tables["Tcp:"]["RetransSegs"])
            counts["connections"] += int(tables["Tcp:"]["ActiveOpens"])
            counts["datagrams"] += int(tables["Udp:"]["OutDatagrams"])
        return counts
