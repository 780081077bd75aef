# Programs that load on glibc 2.28

## Problem

The first release needed glibc 2.34, so it did not load on RHEL 8 or SLES 15. `objdump -T` listed 42 newer symbols
in the two programs. Most were old functions that glibc had moved (`pthread_*`, `dl*`, `sem_*`) or begun to export
(`stat`). The programs link their libraries statically, and Debian compiled those archives against glibc 2.36.

## Options

| option | cost | tried |
| --- | --- | --- |
| conda-forge's compiler and libraries | Its cross compiler for aarch64 was on offer as GCC 15, where development uses GCC 12. Other library versions than the tested ones. A second compilation: 38 minutes of CPU time. | looked up only |
| Debian's source packages, built against the sysroot | A recipe for each library on two architectures, and a second compilation. Debian's libstdc++ headers also call `pthread_cond_clockwait`, which the old headers lack. | no |
| Link stubs generated from Debian's own glibc | Needs no conda, but also private start files, `stat` wrappers and a table of which library had each symbol. Nothing would check that table. | no |
| **Debian's objects, linked against conda-forge's glibc 2.28** | 7 backports in 130 lines. `make dist` after `make` only links and packs: 17 s. | chosen |

glibc's structure layouts do not change, so an object is valid for any glibc that defines its symbols, and the linker
checks exactly that. The old glibc itself supplies the moved functions, and its `libc_nonshared.a` supplies `stat`. What
remained of today's source was `gettid`, `tgkill`, `closefrom`, `sigabbrev_np`, `strerrorname_np`, `pthread_cond_clockwait` and the variable
`__libc_single_threaded`. The linker cannot see a newer constant, such as the `sysconf` name behind `SIGSTKSZ`, so a test
also runs the main job with the old loader and libraries. Once, the other end-to-end tests ran that way too: 670 passed.
The 4 that failed load Debian's `libdebuginfod.so`, which itself needs glibc 2.34.

Since only the link differs, `make test` tests the released programs, and a new call of a newer function fails CI. The
same method serves aarch64, with Debian's cross compiler and its arm64 packages unpacked into the build directory.

## Cost

`__libc_single_threaded` is a constant 0, so a single-threaded daemon updates reference counts atomically. Setting it
correctly would need to see every thread that a plug-in or a client of `libtgfs.so` starts.

Two simulated clusters of 512 nodes, one with each link, took turns at 15 reads through the mount for 20 rounds, on a
loaded machine. The figure is the change in CPU time from `schedstat`, for three pairs of clusters. Latency was not
measured. PSS did not change (460-473 KiB a daemon).

| front end | relays | node servers |
| --- | --- | --- |
| +3.6%, +4.2%, +2.8% | +1.4%, +3.3%, -0.2% | +0.7%, +3.3%, -2.8% |

So plain `make` still links against the system's glibc.

## Packages

CPack writes all four, and each takes its glibc requirement from the symbol versions in the programs, so a build without
the sysroot cannot claim 2.28.

The pip backend is in the tree and has no requirements. scikit-build-core would do the same job, but Debian 12 lacks it,
and pip would need a package index to fetch it, which many clusters do not reach. In a Debian root with only g++, CMake,
make, git and Python, a user without root installed from a git URL; the backend unpacked the libraries itself.

The conda recipe and the Spack package repackage the release. A recipe that compiles would need a static archive of
each library from that ecosystem.

## What failed

- `pip install --target` drops the wheel's `lib` data directory, so the Python module has its own copy of the C library.
- `micromamba --quiet` also hides errors: with an untrusted certificate, `make test` stopped without a message.
- A clean Debian root showed that one test needed `libc6-dbg`, which no package list named.
- `pip install git+file://` of a shallow clone makes git 2.39 start fetches recursively until `fork` fails. pip asks for
  a partial clone, and git then rejects the shallow root each time. A full clone works.
