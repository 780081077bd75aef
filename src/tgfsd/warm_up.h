// A process takes a page fault for each part of its program and stack that it uses for the first time. Those
// of a read double its CPU time, and the program may be on a shared file system. See
// journal/launch-at-scale.md.
#pragma once

namespace tgfs {

// Runs the steps of an open and read on constant data, so that the user's first read takes few faults. The
// caller is handling a message, as a read does.
void warm_up_read_path();

}  // namespace tgfs
