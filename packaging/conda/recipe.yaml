# Repackages the wheel of `make dist` or `make dist-aarch64` for conda. In the source directory, run:
#   rattler-build build --recipe packaging/conda --output-dir build-conda
package:
  name: tgfs
  version: 0.6.0

source:
  path: ../../dist
  use_gitignore: false

build:
  script: $PYTHON -m pip install --no-deps --no-index --find-links . tgfs==$PKG_VERSION
  dynamic_linking:
    binary_relocation: false

requirements:
  host: [pip, python]
  run: ["__glibc >=2.28", python]

tests:
  - script:
      - export TGFS_SESSION=$(mktemp -d)/session
      - tgfs up --simulate 4
      - trap 'tgfs down' EXIT
      - python -c "import tgfs; assert len(tgfs.Session().read('jobs/sim/@all/stack').members.ok) == 128"

about:
  license: Apache-2.0
  summary: Group file system for cluster tools
