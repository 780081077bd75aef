#include "provider/process/identity/process_tree.h"

#include <algorithm>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {

bool ProcessInfo::is_address_space_released() const {
  return address_space && process::is_address_space_released(*address_space);
}

bool ProcessInfo::is_worker() const {
  return stat.is_forked || std::ranges::any_of(arguments, [](const std::string& argument) {
           return argument.starts_with("from multiprocessing.") ||
                  argument.find("loky.backend.") != std::string::npos;
         });
}

ProcessTree::ProcessTree(std::vector<ProcessInfoPointer> processes) : processes_(std::move(processes)) {
  std::ranges::sort(processes_, {}, &ProcessInfo::get_key);
  for (const ProcessInfoPointer& process : processes_) nodes_[process->pid].process = process.get();
  for (const ProcessInfoPointer& process : processes_) {
    const ProcessInfo* parent = find_process(process->stat.parent_pid);
    // Invariant: the links form a forest. PID reuse between two reads could otherwise close a cycle.
    if (parent == nullptr || is_ancestor(*process, *parent)) continue;
    nodes_[process->pid].parent = parent;
    nodes_[parent->pid].children.push_back(process.get());
  }
}

const ProcessInfo* ProcessTree::find_process(pid_t pid) const {
  const auto node = nodes_.find(pid);
  return node == nodes_.end() ? nullptr : node->second.process;
}

const ProcessInfo* ProcessTree::find_by_key(uint64_t process_key) const {
  const ProcessInfo* process = find_process(extract_pid(process_key));
  return process != nullptr && process->get_key() == process_key ? process : nullptr;
}

bool ProcessTree::is_ancestor(const ProcessInfo& ancestor, const ProcessInfo& process) const {
  const ProcessInfo* parent = find_parent(process);
  while (parent != nullptr && parent != &ancestor) parent = find_parent(*parent);
  return parent != nullptr;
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
