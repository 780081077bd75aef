"""Runs one benchmark of tgfs. Every answer is checked, and the last line of output is JSON."""

import argparse
import json
import signal
import sys
from pathlib import Path

from tgfs_bench import (
    bridged_hosts,
    cluster_options,
    contents,
    cpu_comparison,
    diagnosis,
    events,
    faults,
    file_tools,
    hedging,
    interfaces,
    interference,
    lagging_rank,
    large_files,
    largest_target,
    load,
    main_job,
    network_faults,
    replacement,
    resources,
    training,
)

# Each of these measures one cluster.
BENCHMARKS = {
    "main": main_job.measure_main_job,
    "launch": main_job.get_launch_figures,
    "interfaces": interfaces.measure_interfaces,
    "filters": main_job.measure_filters,
    "listing": main_job.measure_listing,
    "long-selector": main_job.measure_long_selector,
    "tools": file_tools.measure_file_tools,
    "large-file": large_files.measure_large_file,
    "diagnosis": diagnosis.measure_diagnosis,
    "events": events.measure_events,
    "profile": events.measure_profile,
    "busy": interference.measure_busy_cores,
    "small-read": interference.measure_small_read,
    "clients": load.measure_clients,
    "mixed-load": load.measure_mixed_load,
    "copy": load.measure_copy,
    "jobs": load.measure_jobs,
    "one-rank": load.measure_one_rank,
    "relay-faults": faults.measure_relay_faults,
    "front-end-faults": replacement.measure_front_end_faults,
    "takeover": replacement.measure_takeovers,
    "hung-nodes": faults.measure_hung_nodes,
    "hedging": hedging.measure_hedging,
    "transfer": contents.measure_stack_transfer,
    "changing": contents.measure_changing_contents,
    "idle": resources.measure_idle_cost,
    "overflow": resources.measure_overflow,
    "leaks": resources.measure_leaks,
}
# The others use the daemons' PIDs, which are valid only on the daemons' own machines.
MULTI_MACHINE_BENCHMARKS = ("main", "filters", "listing", "small-read", "largest")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    subparsers = parser.add_subparsers(dest="benchmark", required=True, metavar="BENCHMARK")
    descriptions = {name: function.__doc__ for name, function in BENCHMARKS.items()}
    descriptions["training"] = training.measure_training_job.__doc__
    descriptions["lagging-rank"] = lagging_rank.measure_lagging_rank.__doc__
    descriptions["workload"] = "Print the workload that the options describe."
    for name, description in descriptions.items():
        cluster_options.add_options(subparsers.add_parser(name, help=description, description=description))
    description = network_faults.measure_network_faults.__doc__
    network_parser = subparsers.add_parser("network", help=description, description=description)
    cluster_options.add_options(network_parser)
    network_faults.add_options(network_parser)
    description = large_files.measure_broadcast.__doc__
    broadcast_parser = subparsers.add_parser("broadcast", help=description, description=description)
    cluster_options.add_options(broadcast_parser)
    large_files.add_broadcast_options(broadcast_parser)
    description = cpu_comparison.compare_cpu_time.__doc__
    compare_parser = subparsers.add_parser("compare-cpu", help=description, description=description)
    cluster_options.add_options(compare_parser)
    cpu_comparison.add_options(compare_parser)
    description = largest_target.measure_largest_target.__doc__
    largest_parser = subparsers.add_parser("largest", help=description, description=description)
    cluster_options.add_options(largest_parser)
    largest_target.add_options(largest_parser)
    plot_parser = subparsers.add_parser("plot", help="Plot the output of `main` against the node count.")
    plot_parser.add_argument("input", type=Path, help="the saved output of `main`")
    plot_parser.add_argument("output", type=Path, help="the image to write, such as latency.svg")
    arguments = parser.parse_args()
    if "session" in arguments and bool(arguments.session) != bool(arguments.mount):
        parser.error("--session and --mount must be given together")
    if vars(arguments).get("session") and arguments.benchmark not in MULTI_MACHINE_BENCHMARKS:
        parser.error(f"--session works only with {', '.join(MULTI_MACHINE_BENCHMARKS)}")
    if arguments.benchmark == "network" and (
        len(arguments.nodes) > 1 or arguments.fan_out or arguments.up_arguments
    ):
        parser.error("`network` takes one value of --nodes, and neither --fan-out nor --up-arguments")
    return arguments


def run_benchmark(arguments: argparse.Namespace, node_count: int) -> None:
    workload = cluster_options.load_workload(arguments, node_count)
    figures = {"nodes": workload["node_count"], "ranks": workload["jobs"][0]["rank_count"]}
    if arguments.floor:
        figures["floor"] = main_job.run_floor(arguments, workload)
    if arguments.benchmark == "network":
        figures |= network_faults.measure_network_faults(arguments, workload)
    elif arguments.benchmark == "compare-cpu":
        figures |= cpu_comparison.compare_cpu_time(arguments, workload)
    elif arguments.benchmark == "broadcast":
        figures |= large_files.measure_broadcast(arguments, workload)
    else:
        with cluster_options.start_cluster(arguments, workload) as client:
            figures |= BENCHMARKS[arguments.benchmark](client, arguments)
    print(json.dumps(figures), flush=True)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # Unwinds, and so ends the cluster.
    arguments = parse_arguments()
    if arguments.benchmark in ("network", "broadcast", "takeover"):
        bridged_hosts.enter_namespaces()
        bridged_hosts.run_ip_commands(["link set lo up"])
    if arguments.benchmark == "workload":
        print(json.dumps(cluster_options.load_workload(arguments, arguments.nodes[0])))
    elif arguments.benchmark == "plot":
        from tgfs_bench.plot import plot_latencies  # Only this command needs Matplotlib.

        plot_latencies(arguments.input, arguments.output)
    elif arguments.benchmark == "lagging-rank":
        for node_count in arguments.nodes:
            print(json.dumps(lagging_rank.measure_lagging_rank(arguments, node_count)), flush=True)
    elif arguments.benchmark == "largest":
        for node_count in arguments.nodes:
            print(json.dumps(largest_target.measure_largest_target(arguments, node_count)), flush=True)
    elif arguments.benchmark == "training":
        for node_count in arguments.nodes:
            print(json.dumps(training.measure_training_job(arguments, node_count)), flush=True)
    else:
        for node_count in arguments.nodes:
            run_benchmark(arguments, node_count)


if __name__ == "__main__":
    main()
