# Each target installs the Debian packages that it needs (packages/), as root or through sudo.
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
AARCH64_BUILD_DIRECTORY ?= build-aarch64
AARCH64_TARGETS ?= libtgfs man_pages
# The glibc that `make test` and `make dist` link against, for the architecture $(1). Empty: the system's.
GLIBC_SYSROOT ?= $$(scripts/get-glibc-sysroot $(1) $(sysroot_option))
GUEST_DIRECTORY ?= build-guests
PREFIX ?= /usr/local
PYTEST_OPTIONS ?=
PYTHON ?= /usr/bin/python3
export BUILD_DIRECTORY AARCH64_BUILD_DIRECTORY GUEST_DIRECTORY PYTHON

configure = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
configure_release = sysroot=$(call GLIBC_SYSROOT,$(shell uname -m)) && $(configure) -DTGFS_GLIBC_SYSROOT="$$sysroot"
# Writes the packages of the build directory $(1) into dist/.
build_packages = cpack --config $(1)/CPackConfig.cmake -B dist && rm -rf dist/_CPack_Packages dist/*.json

.PHONY: all demo configure-tests build-tests test test-sanitized fuzz bench lint install dist aarch64 dist-aarch64 guests test-emulated \
  test-emulated-short test-kubernetes clean
.NOTPARALLEL:

# Builds tgfs and tgfsd into $(BUILD_DIRECTORY)/bin, for this system's glibc.
all:
	scripts/install-packages build
	$(configure) -DTGFS_GLIBC_SYSROOT=
	cmake --build $(BUILD_DIRECTORY)

# Shows a hung job on a simulated cluster of NODES node servers (default: sized to the machine).
demo: all
	scripts/demo $(NODES)

# The tests run the programs as they are released.
configure-tests:
	scripts/install-packages build dist test
	$(configure_release) -DBUILD_TESTING=ON

build-tests: configure-tests
	cmake --build $(BUILD_DIRECTORY)

# Runs the unit tests and the end-to-end tests. The exclusive ones wait for the other stages of .ci/run, which share the lock.
test: build-tests
	status=0; \
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(shell nproc) --output-on-failure || status=1; \
	$(PYTHON) -m pytest --numprocesses=$(shell nproc) --maxprocesses=16 -m "not exclusive" $(PYTEST_OPTIONS) || status=1; \
	flock --close $(BUILD_DIRECTORY)/exclusive.lock $(PYTHON) -m pytest -m exclusive tests/cases || status=1; \
	exit $$status

# Runs the unit tests and some end-to-end tests under ASan with UBSan, and under TSan. See docs/testing.md.
test-sanitized: configure-tests
	cmake --build $(BUILD_DIRECTORY) --target libtgfs
	scripts/test-sanitized address,undefined $(PYTEST_OPTIONS)
	scripts/test-sanitized thread $(PYTEST_OPTIONS)

# Launches on a real Kubernetes cluster, which it starts in namespaces. Needs root and packages/kubernetes.txt.
test-kubernetes: build-tests
	$(PYTHON) -m pytest tests/kubernetes $(PYTEST_OPTIONS)

# Runs each fuzz target for a few seconds under sanitizers. See docs/testing.md.
fuzz:
	scripts/fuzz

# Runs the main benchmark. See docs/benchmarks.md for the others.
bench: build-tests
	bench/run main --floor $(if $(NODES),--nodes $(NODES))

lint: configure-tests
	scripts/install-packages lint
	scripts/lint

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX)

dist dist-aarch64: sysroot_option = --required

# Writes a Debian package, an RPM, a relocatable tarball and a wheel into dist/. See docs/install.md.
dist:
	scripts/install-packages build dist
	$(configure_release)
	cmake --build $(BUILD_DIRECTORY) --target libtgfs man_pages
	$(call build_packages,$(BUILD_DIRECTORY))

# Cross-compiles AARCH64_TARGETS (default: the programs and the C library) into $(AARCH64_BUILD_DIRECTORY).
aarch64:
	scripts/install-packages build aarch64
	scripts/create-debian-root arm64 $(AARCH64_BUILD_DIRECTORY)/debian \
	  $(shell grep -e '-dev$$' packages/build.txt) libgmock-dev librapidcheck-dev
	sysroot=$(call GLIBC_SYSROOT,aarch64) && cmake -S . -B $(AARCH64_BUILD_DIRECTORY) -G Ninja --log-level=WARNING \
	  --toolchain cmake/aarch64_toolchain.cmake -DTGFS_GLIBC_SYSROOT="$$sysroot" \
	  -DCMAKE_SYSROOT=$(abspath $(AARCH64_BUILD_DIRECTORY))/debian $(CMAKE_OPTIONS)
	cmake --build $(AARCH64_BUILD_DIRECTORY) --target $(AARCH64_TARGETS)

dist-aarch64: aarch64
	scripts/install-packages dist
	$(call build_packages,$(AARCH64_BUILD_DIRECTORY))

# Builds the emulated machines of scripts/run-in-guest, and the programs that they run.
guests: build-tests
	scripts/install-packages emulation
	$(MAKE) aarch64 AARCH64_TARGETS="$(AARCH64_TARGETS) unwind_test process_test" \
	  CMAKE_OPTIONS="$(CMAKE_OPTIONS) -DBUILD_TESTING=ON"
	scripts/create-guest amd64 $(GUEST_DIRECTORY)/amd64
	scripts/create-guest arm64 $(GUEST_DIRECTORY)/arm64
	scripts/build-guest-kernel $(GUEST_DIRECTORY)/kernel-64k

# Runs the tests of real processes on Linux 6.1, on x86-64 and aarch64. See docs/platforms.md.
test-emulated: guests
	scripts/test-emulated $(PYTEST_OPTIONS)

# Runs a few of them on x86-64, which needs no second build.
test-emulated-short: build-tests
	scripts/test-emulated-short $(PYTEST_OPTIONS)

clean:
	rm -rf $(BUILD_DIRECTORY) $(AARCH64_BUILD_DIRECTORY) $(GUEST_DIRECTORY) dist
