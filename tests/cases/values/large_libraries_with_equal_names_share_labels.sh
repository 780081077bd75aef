#!/bin/bash
# Two unrelated libraries have equal file and source names, and 200 different exports each. Their static functions `solve` have
# different labels. With trigger=0 each has 20 exports.
# expected_failure: strict
. "$CASE_COMMON"
trigger=1
for name in sea ice; do
  mkdir $name
  { seq -f "void ${name}_%g(void) {}" $((trigger ? 200 : 20))
    echo 'static void solve(void) { pause(); } __attribute__((constructor)) static void run_model(void) { solve(); }'
  } | compile_c libmodel.so -shared -fPIC
  mv libmodel.so $name
done
compile_c program -include dlfcn.h <<< 'int main(int count, char** paths) { dlopen(paths[1], RTLD_NOW); }'
start_rank 0 2 ./program sea/libmodel.so
start_rank 1 2 ./program ice/libmodel.so
wait_until_idle
start_session
read_stacks --timeout 30s
expect_class_count 2
