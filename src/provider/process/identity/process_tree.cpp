#include "provider/process/identity/process_tree.h"

#include <algorithm>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {

bool ProcessInfo::is_address_space_released() const {
  return address_space && process::is_address_space_released(*address_space);
}

ProcessTree::ProcessTree(std::vector<ProcessInfoPointer> processes) : processes_(std::move(processes)) {
  std::ranges::sort(processes_, {}, &ProcessInfo::get_key);
  for (const ProcessInfoPointer& process : processes_) nodes_[process->pid].process = process.get();
  for (const ProcessInfoPointer& process : processes_) {
    const ProcessInfo* parent = find_process(process->stat.parent_pid);
    // Invariant: the links form a forest. PID reuse between two reads could otherwise close a cycle.
    const ProcessInfo* ancestor = parent;
    while (ancestor != nullptr && ancestor != process.get()) ancestor = find_parent(*ancestor);
    if (parent == nullptr || ancestor != nullptr) continue;
    nodes_[process->pid].parent = parent;
    nodes_[parent->pid].children.push_back(process.get());
  }
}

const ProcessInfo* ProcessTree::find_process(pid_t pid) const {
  const auto node = nodes_.find(pid);
  return node == nodes_.end() ? nullptr : node->second.process;
}

const ProcessInfo* ProcessTree::find_parent(const ProcessInfo& process) const {
  return nodes_.at(process.pid).parent;
}

const ProcessTree::Processes& ProcessTree::get_children(pid_t pid) const {
  static const Processes kNoProcesses;
  const auto node = nodes_.find(pid);
  return node == nodes_.end() ? kNoProcesses : node->second.children;
}

ProcessTree::Processes ProcessTree::list_descendants(pid_t pid) const {
  Processes descendants = get_children(pid);
  for (size_t index = 0; index < descendants.size(); ++index) {
    const Processes& children = get_children(descendants[index]->pid);
    descendants.insert(descendants.end(), children.begin(), children.end());
  }
  std::ranges::sort(descendants, {}, &ProcessInfo::get_key);
  return descendants;
}

}  // namespace tgfs::process
