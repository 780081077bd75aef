"""A session on a simulated cluster, with the reference models of its jobs."""

import json
from pathlib import Path

from tgfs_testing.group_file import GroupFile
from tgfs_testing.locations import TGFS_PROGRAM
from tgfs_testing.model import JobModel, Json
from tgfs_testing.session import Daemon, Session


class SimulatedCluster(Session):
    """`models` has the model of each job by name, and `model` is that of the first job."""

    def __init__(
        self,
        workload: Json,
        program: Path = TGFS_PROGRAM,
        session_directory: Path | None = None,
        mount: Path | None = None,
    ) -> None:
        super().__init__(program, session_directory, mount)
        self.workload = workload
        self.workload_path = self.directory / "workload.json"
        self.workload_path.write_text(json.dumps(workload))
        self.models = {job["name"]: JobModel(workload, index) for index, job in enumerate(workload["jobs"])}
        self.model = next(iter(self.models.values()))

    def start_workload(self, *up_arguments: object, mount: bool = True) -> None:
        self.start("--workload", self.workload_path, *up_arguments, mount=mount)

    def start_daemons(self, *targets: str | Daemon) -> None:
        """Run `tgfs sim start`. A string may be a set, such as "sim[4-7]"."""
        names = (target if isinstance(target, str) else target.name for target in targets)
        self.run("sim", "start", ",".join(names))

    def restart_daemons(self, *targets: str | Daemon) -> None:
        self.kill_daemons(*targets)
        self.start_daemons(*targets)

    def get_job_path(self, file_name: str, ranks: str = "all", job: str = "", **options: object) -> str:
        """Return `jobs/JOB/@RANKS:format=json:OPTIONS/FILE_NAME`, by default for the first job."""
        options.setdefault("format", "json")
        suffix = "".join(f":{key}={value}" for key, value in options.items())
        return f"jobs/{job or self.model.name}/@{ranks}{suffix}/{file_name}"

    def open_job_file(
        self, file_name: str, ranks: str = "all", job: str = "", **options: object
    ) -> GroupFile:
        return self.open_group(self.get_job_path(file_name, ranks, job, **options))

    def read_job_file(self, file_name: str, ranks: str = "all", job: str = "", **options: object) -> Json:
        return self.read_json(self.get_job_path(file_name, ranks, job, **options))
