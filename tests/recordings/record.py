"""Run the jobs of programs/ and score their diagnoses. README.md describes the jobs."""

import argparse
import json
import re
import shlex
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tgfs_testing.cases import Case, run_case
from tgfs_testing.conda import PYTORCH_SPECS

DIRECTORY = Path(__file__).resolve().parent
RESULT_MARKER = "=== result ==="
JOB_PATTERN = re.compile(r"^(?://|#) job: (.*)\n(?:void|def) (\w+)\(", re.M)
MPI_COMMAND = (
    "mpicc.{launcher} -D_GNU_SOURCE -g -O2 -fno-optimize-sibling-calls -fopenmp -rdynamic -o program {source}"
    " -lm; mpirun.{launcher} -n {ranks} ./program {function} &"
)
LAUNCH_COMMANDS = {
    "openmpi": MPI_COMMAND,
    "mpich": MPI_COMMAND,
    "python": "start_job {ranks} python3 {source} {function}",
    "torch": 'OMP_NUM_THREADS=1 GLOO_SOCKET_IFNAME=lo "$CASE_CONDA_PREFIX/bin/torchrun"'
    " --nproc-per-node {ranks} --master-addr 127.0.0.1 {source} {function} &",
}


@dataclass(frozen=True)
class Job:
    source: Path
    function: str
    launcher: str
    fields: dict[str, str]

    @property
    def name(self) -> str:
        return f"{self.source.stem}.{self.function}.{self.launcher}"

    @property
    def expectation(self) -> dict[str, str]:
        return {
            key: self.fields[key] for key in ("verdict", "suspect", "reason", "frame") if key in self.fields
        }


def find_jobs() -> list[Job]:
    jobs = []
    for source in sorted((DIRECTORY / "programs").glob("*.[cp]*")):
        default = (
            "openmpi,mpich" if source.suffix == ".c" else "torch" if "torch" in source.name else "python"
        )
        for text, function in JOB_PATTERN.findall(source.read_text()):
            fields = dict(word.split("=", 1) for word in shlex.split(text))
            jobs += [
                Job(source, function, launcher, fields)
                for launcher in fields.get("launchers", default).split(",")
            ]
    return jobs


def make_script(job: Job, has_perf_events: bool) -> str:
    rank_count = job.fields.get("ranks", "3")
    lines = ['. "$CASE_COMMON"']
    for path in [job.source, *job.source.parent.glob("common.*")]:
        lines.append(f"cat > {path.name} << 'END_OF_SOURCE'\n{path.read_text()}END_OF_SOURCE")
    return "\n".join(
        [
            *lines,
            LAUNCH_COMMANDS[job.launcher].format(
                launcher=job.launcher, source=job.source.name, ranks=rank_count, function=job.function
            ),
            "start_session" if has_perf_events else "start_session_without_perf_events",
            f"poll_until 80 has_files {rank_count} 'ready.*'",
            "sleep 1.5  # The ranks reach their positions.",
            "tgfs diagnose --nccl-status --format json --save-evidence evidence.json > report.json || true",
            "tgfs stacks --load report.json | sed -E '/^(complete|partial)/,$d'",
            f'echo "{RESULT_MARKER}[$(< report.json), $(< evidence.json)]{RESULT_MARKER}"',
        ]
    )


def list_mismatches(job: Job, diagnosis: dict[str, Any]) -> list[str]:
    suspect = (diagnosis["suspects"] or [{"members": "", "reason": "", "frames": []}])[0]
    values = {
        "verdict": diagnosis["verdict"],
        "suspect": suspect["members"],
        "reason": suspect["reason"],
        "frame": ";".join(suspect["frames"]),
    }
    return [
        f"{key}: expected /{pattern}/, got '{values[key][-200:]}'"
        for key, pattern in job.expectation.items()
        if not (re.fullmatch if key in ("verdict", "suspect") else re.search)(pattern, values[key])
    ]


def run_job(job: Job, arguments: argparse.Namespace) -> bool:
    """Print the job's score, and return whether its diagnosis is as expected."""
    with tempfile.NamedTemporaryFile("w", suffix=".sh") as script:
        print(make_script(job, not arguments.without_perf_events), file=script, flush=True)
        headers = {"timeout": "150"} | ({"conda": " ".join(PYTORCH_SPECS)} if job.launcher == "torch" else {})
        exit_status, output = run_case(Case(Path(script.name), headers))
    if exit_status != 0:
        print(f"error {job.name}\n{output[-2000:]}", flush=True)
        return False
    log, result, _ = output.split(RESULT_MARKER)
    report, recording = json.loads(result)
    mismatches = list_mismatches(job, report["diagnosis"])
    lines = [
        f"{'wrong' if mismatches else 'right'} {report['diagnosis']['verdict']:12} {job.name}",
        *mismatches,
    ]
    print("\n    ".join(lines + (log.splitlines() if arguments.verbose else [])), flush=True)
    if arguments.save:
        text = json.dumps({"expected": job.expectation} | recording, indent=1)
        (DIRECTORY / f"jobs/{job.name}.json").write_text(text + "\n")
    return not mismatches


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "pattern", nargs="?", default="", help="selects the jobs by name (regular expression)"
    )
    parser.add_argument("--jobs", type=int, default=1, metavar="N", help="concurrent jobs")
    parser.add_argument("--save", action="store_true", help="replace the recordings in jobs/")
    parser.add_argument("--verbose", action="store_true", help="print each diagnosis")
    parser.add_argument("--without-perf-events", action="store_true")
    arguments = parser.parse_args()
    jobs = [job for job in find_jobs() if re.search(arguments.pattern, job.name)]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        right_count = sum(executor.map(lambda job: run_job(job, arguments), jobs))
    print(f"{right_count} of {len(jobs)} right")
    return 0 if jobs and right_count == len(jobs) else 1


if __name__ == "__main__":
    sys.exit(main())
