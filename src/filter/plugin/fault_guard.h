// Recovers from a crash or a hang of foreign code within this process.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

namespace tgfs {

// Runs `function`, and abandons it if it raises a fatal signal, calls exit(3) or exceeds `timeout` (SIGALRM).
// Then returns the wait status that a process ending that way would have. An abandoned function's objects are
// not destroyed, and memory that it corrupted stays corrupt. All calls must come from one thread.
std::optional<int> run_guarded(std::chrono::seconds timeout, const std::function<void()>& function) noexcept;

}  // namespace tgfs
