// The Python side of the capture of one process.
#pragma once

#include "provider/process/capture/thread_capture.h"
#include "provider/python/discovery.h"
#include "provider/python/frames.h"
#include "provider/python/runtime.h"

namespace tgfs::process {

// Serves one read. Every function does nothing in a process without a supported interpreter. Thread IDs are
// those of /proc, also for a process in another PID namespace.
class PythonCapture {
 public:
  // Runs during a thread's snapshot, to read more of its frames, such as their variables.
  using FramesHook = std::function<void(pid_t thread_id, python::ObjectReader&, const python::Stack&)>;
  // Gets one thread's frames, and the PyInterpreterState of the main interpreter.
  using ObjectHook =
      std::function<void(python::ObjectReader&, const python::Stack&, uint64_t interpreter_state)>;

  explicit PythonCapture(AddressSpace& address_space);

  const std::shared_ptr<const python::Installation>& get_installation() const { return installation_; }
  // Searches the process's files again if they have changed. Returns whether the installation is a new one.
  bool discover_installation();
  // Returns null without a supported interpreter.
  const python::Interpreter* find_interpreter() const;

  // For a SnapshotHook.
  void record_frames(pid_t thread_id, const FramesHook& hook = {});
  // Whether the snapshot of `thread` caught the interpreter in the middle of a change.
  bool is_inconsistent(const CapturedThread& thread) const;
  // For a ThreadVisitor. Returns false if another snapshot may be consistent while this one is not.
  bool accept_thread(const CapturedThread& thread);
  void erase_frames(pid_t thread_id) { stacks_.erase(thread_id); }
  // Replaces the interpreter's frames in `thread.stack`, or adds a frame that says why that is not possible.
  void insert_frames(CapturedThread& thread) const;

  // Calls capture_threads with record_frames, and again while a snapshot is inconsistent. The stacks are
  // native.
  Result<std::vector<CapturedThread>> capture_threads(ThreadSelection selection,
                                                      const FramesHook& frames_hook = {},
                                                      const SnapshotHook& snapshot_hook = {},
                                                      const CaptureOptions& options = {});

  // No thread runs Python code during the last call of `hook`, which by default gets the main thread. If it
  // reads a buffer that changes, no thread runs at all.
  Status read_objects(const ObjectHook& hook, const ReadTimes& times, std::optional<pid_t> thread_id = {});

  std::optional<python::Gil> read_gil();
  // Returns the ID that the thread has in the process's own PID namespace.
  pid_t get_namespace_thread_id(pid_t thread_id);

 private:
  bool is_waiting_for_gil(const ThreadSnapshot& snapshot) const;
  // Omits the threads that have exited.
  std::vector<pid_t> find_threads(const std::vector<pid_t>& namespace_ids);

  const Process& process_;
  AddressSpace& address_space_;
  std::shared_ptr<const python::Installation> installation_;
  std::optional<std::vector<python::ThreadState>> thread_states_;
  bool has_changing_buffer_ = false;  // The last hook has read a buffer, and the memory has changed since.
  std::optional<python::Gil> gil_;    // Only for its addresses.
  std::unordered_map<pid_t, std::optional<python::Stack>> stacks_;  // Empty for inconsistent frames.
  std::unordered_map<pid_t, TimePoint> retry_deadlines_;
};

}  // namespace tgfs::process
