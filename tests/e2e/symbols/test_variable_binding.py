"""A variable's value is that of the copy that the process uses, or an error."""

import pytest
from solver_hosts import build_solver
from test_native_variables import read_global, read_variables

SOURCES = {
    "data.c": "long cycle = -1;",
    "user.c": "extern long cycle; void set_cycle(long value) { cycle = value; }",
    "wait.c": "int pause(void); void wait_for_peer(int peer) { pause(); }",
    "main.c": "int main(void) { set_cycle(7L); pause(); }",
    "direct.c": "extern long cycle; int main(void) { cycle = 7; pause(); return cycle; }",
    "plugins.c": """
        #include <dlfcn.h>
        void run(char* path, long value) {
          ((void (*)(long))dlsym(dlopen(path, RTLD_NOW | SCOPE), "set_cycle"))(value);
        }
        int main(void) { run("liba.so", 6); run("libb.so", 7); pause(); }""",
    "block.f90": """
        subroutine advance()
          common /clock/ year, day
          integer year, day
          day = day + 1
          call wait_for_peer()
        end""",
    "model.f90": """
        common /clock/ year, day
        integer year, day
        year = 1990
        day = 6
        call advance()
        print *, day
        end""",
    "embedding.c": """
        #include <Python.h>
        int site = 12;
        int main(void) {
          Py_Initialize();
          PyRun_SimpleString("limit = 0.25");
          FINALIZE;
          wait_for_peer(3);
        }""",
}
PREAMBLE = """
library() { name=$1; shift; gfortran -w -shared -fPIC -o lib$name.so "$@"; }
program() { gfortran -w -o solver -L. -Wl,--no-as-needed,-rpath,$PWD "$@"; }
FORTRAN_WAIT="-Dwait_for_peer=wait_for_peer_ wait.c"
"""
TWO_LIBRARIES = "library a -g data.c user.c; library b -g data.c user.c"


@pytest.fixture
def start_program(hosts, tmp_path):
    def start(script):
        for name, text in SOURCES.items():
            (tmp_path / name).write_text(text + "\n")
        hosts.start_hosts([build_solver(tmp_path, PREAMBLE + script)])

    return start


@pytest.mark.parametrize(
    "script",
    [
        f"{TWO_LIBRARIES}; program main.c -la -lb",
        f"{TWO_LIBRARIES}; program plugins.c -DSCOPE=RTLD_GLOBAL",
        "library a data.c; library b -g data.c user.c; program main.c -la -lb",
        "library a data.c user.c; library b -g data.c; program main.c -la -lb",
        "library a -g data.c; program direct.c -la",
        "library a -g data.c user.c; program main.c data.c -la",
        "library a data.c; library b -g -Wl,-Bsymbolic data.c user.c; program main.c -la -lb",
        "library a data.c; library b -g -fvisibility=protected data.c user.c; program main.c -la -lb",
        "gcc -g -c -fvisibility=hidden data.c; library a data.c; library b data.o user.c; "
        "program main.c -la -lb",
        "program -g -O2 -flto -flto-partition=max -rdynamic direct.c data.c user.c",
        "library a data.c; library b -g -O2 -flto data.c user.c; program main.c -la -lb",
    ],
)
def test_global_is_the_copy_in_use(script, hosts, start_program):
    start_program(script)
    assert read_global(hosts, "cycle") == "7"


@pytest.mark.parametrize(
    "script",
    [
        f"{TWO_LIBRARIES}; program plugins.c -DSCOPE=RTLD_LOCAL",
        f"{TWO_LIBRARIES}; strip libb.so; program plugins.c -DSCOPE=RTLD_LOCAL",
        f"{TWO_LIBRARIES}; program plugins.c '-DSCOPE=RTLD_GLOBAL|RTLD_DEEPBIND'",
        f"{TWO_LIBRARIES} -Wl,-Bsymbolic; program main.c -la -lb",
        "library a -g -Wl,-Bsymbolic data.c user.c; program direct.c data.c -la",
    ],
)
def test_global_with_two_copies_in_use_is_refused(script, hosts, start_program):
    start_program(script)
    assert 'uses a copy of "cycle" in ' in read_global(hosts, "cycle")


@pytest.mark.parametrize(
    "script",
    [
        "library a -g block.f90 $FORTRAN_WAIT; program model.f90 -la",
        "library a -g block.f90 $FORTRAN_WAIT; program -g model.f90 -la",
    ],
)
def test_common_block_is_the_copy_in_use(script, hosts, start_program):
    start_program(script)
    assert read_global(hosts, "day") == "7"
    assert read_variables(hosts, "advance.") == {"advance.year": "1990", "advance.day": "7"}


def test_common_block_without_a_location_is_marked(hosts, start_program):
    """With -flto, GCC 12 emits no location for the variables of a COMMON block."""
    start_program("program -g -O2 -flto -fno-inline -rdynamic model.f90 block.f90 $FORTRAN_WAIT")
    assert read_global(hosts, "day") == "<optimized out>"


@pytest.mark.parametrize("is_finalized", [False, True])
def test_embedded_interpreter_hides_no_native_variable(is_finalized, hosts, start_program):
    options = "$(/usr/bin/python3-config --includes --ldflags --embed)"
    statement = "Py_Finalize()" if is_finalized else ""
    start_program(f"program -g embedding.c wait.c '-DFINALIZE={statement}' {options}")
    expected = {"wait_for_peer.peer": "3"} | ({} if is_finalized else {"limit": "0.25"})
    assert read_variables(hosts, ("limit", "wait_for_peer.")) == expected
    assert read_global(hosts, "site") == "12"
    assert (read_global(hosts, "posixpath.sep") == '"/"') != is_finalized
