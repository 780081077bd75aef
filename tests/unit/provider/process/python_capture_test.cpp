#include "provider/process/capture/python_capture.h"

#include "fixture.h"

namespace tgfs::process {
namespace {

TEST(PythonCaptureTest, InterpreterMayDisappearAfterASnapshot) {
  Target target(
      "exec /usr/bin/python3 -c 'import os, signal; print(os.getpid(), flush=True); signal.pause()'");
  const ProcessPointer process = Process::open(target.get_pid()).value();
  ModuleCache modules;
  AddressSpace earlier_address_space = open_address_space(*process, modules).value();
  CapturedThread thread = capture_threads(earlier_address_space, ThreadSelection::kMain).value().front();
  AddressSpace address_space = open_address_space(*process, modules).value();
  PythonCapture capture(address_space);
  ASSERT_NE(capture.find_interpreter(), nullptr);
  // As in the child of a vfork, the interpreter has no state for this thread.
  thread.snapshot.thread_id = getpid();
  capture.record_frames(thread.snapshot.thread_id);

  target.kill_and_reap();
  address_space.unwind_snapshot(thread.snapshot.registers, address_space.get_memory(), {}, Clock::now(),
                                [] { return false; });
  address_space.get_complete_layout();
  capture.discover_installation();
  ASSERT_EQ(capture.get_installation(), nullptr);
  EXPECT_TRUE(capture.accept_thread(thread));
}

}  // namespace
}  // namespace tgfs::process
