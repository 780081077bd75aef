// A lower bound for one group read: the same tree of processes and the same digests as tgfs, over plain TCP,
// without merging, accounting, encryption or rendering.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <vector>

#include "base/common/digest.h"
#include "sockets.h"

namespace tgfs::bench {
namespace {

constexpr int kWarmUpRoundCount = 5;
constexpr size_t kStackCount = 40;

struct Options {
  std::string parent_address;
  std::string listen_address = "127.0.0.1:0";
  size_t remote_child_count = 0;
  size_t node_count = 0;
  size_t fan_out = 32;
  size_t ranks_per_node = 32;
  size_t stack_bytes = 4096;
  // If not empty, each rank has a stack of each of these sizes. They share their bytes.
  std::vector<size_t> stack_sizes;
  size_t round_count = 200;
  // Filled before the forks, so the nodes share its pages, as simulated node servers share the workload's
  // table.
  std::string stack_table;
};

using Request = std::array<char, 64>;

struct Reply {
  uint64_t node_count = 0;
  Digest digest{};
  std::array<char, 232> padding{};

  std::span<char> get_bytes() { return {reinterpret_cast<char*>(this), sizeof(*this)}; }
};

Reply query_children(const std::vector<int>& children) {
  for (int child : children) send_message(child, Request{});
  Reply total, reply;
  for (int child : children) {
    if (!receive_message(child, reply.get_bytes())) throw std::runtime_error("a child closed its connection");
    total.node_count += reply.node_count;
  }
  return total;
}

// Answers each request with `compute_reply()` until the parent closes the connection.
void serve_parent(const sockaddr_in& parent_address, auto compute_reply) {
  const int parent = open_connection(parent_address);
  for (Request request; receive_message(parent, request);) send_message(parent, compute_reply().get_bytes());
}

void run_node(const Options& options, const sockaddr_in& parent_address) {
  const std::string_view table = options.stack_table;
  const auto first_stack = static_cast<size_t>(getpid());
  serve_parent(parent_address, [&] {
    Reply reply{.node_count = 1};
    for (size_t rank = 0; rank < options.ranks_per_node; ++rank) {
      const size_t offset = (first_stack + rank) % kStackCount * options.stack_bytes;
      if (options.stack_sizes.empty())
        reply.digest = compute_digest(table.substr(offset, options.stack_bytes));
      for (const size_t size : options.stack_sizes) reply.digest = compute_digest(table.substr(0, size));
    }
    return reply;
  });
}

void stop_children(const std::vector<int>& children) {
  for (int child : children) close(child);
  while (wait(nullptr) > 0) {
  }
}

void run_relay(const sockaddr_in& parent_address, const std::vector<int>& children) {
  serve_parent(parent_address, [&] { return query_children(children); });
  stop_children(children);
}

// Forks balanced subtrees with `node_count` nodes in all. Returns the connections of their roots and of
// `remote_child_count` other processes, which all connect to `address`.
std::vector<int> start_children(const Options& options, sockaddr_in address, size_t node_count,
                                size_t remote_child_count) {
  const int listener = open_listener(address);
  size_t subtree_capacity = 1;
  while (subtree_capacity * options.fan_out < node_count) subtree_capacity *= options.fan_out;
  const size_t child_count = (node_count + subtree_capacity - 1) / subtree_capacity;
  for (size_t index = 0; index < child_count; ++index) {
    const pid_t pid = fork();
    if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (pid > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(listener);
    if (subtree_capacity == 1) {
      run_node(options, address);
    } else {
      const size_t subtree_node_count = (node_count + index) / child_count;
      const sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
      run_relay(address, start_children(options, loopback, subtree_node_count, 0));
    }
    _exit(0);
  }
  std::vector<int> children(child_count + remote_child_count);
  for (int& child : children) child = accept_connection(listener);
  close(listener);
  return children;
}

void run_root(const Options& options, const std::vector<int>& children) {
  Reply reply;
  for (int round = 0; round < kWarmUpRoundCount; ++round) reply = query_children(children);
  std::vector<double> samples_ms(options.round_count);
  for (double& sample : samples_ms) {
    const auto start = std::chrono::steady_clock::now();
    reply = query_children(children);
    sample = std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
  }
  stop_children(children);
  std::sort(samples_ms.begin(), samples_ms.end());
  fmt::print("{{\"nodes\": {}, \"p50_ms\": {:.2f}, \"p99_ms\": {:.2f}, \"worst_ms\": {:.2f}}}\n",
             reply.node_count, samples_ms[samples_ms.size() / 2], samples_ms[samples_ms.size() * 99 / 100],
             samples_ms.back());
}

void run_floor(const Options& options) {
  if (options.node_count + options.remote_child_count == 0) {
    throw std::runtime_error("--nodes or --remote-children must be positive");
  }
  const std::vector<int> children = start_children(options, resolve_address(options.listen_address),
                                                   options.node_count, options.remote_child_count);
  if (options.parent_address.empty()) {
    run_root(options, children);
  } else {
    run_relay(resolve_address(options.parent_address), children);
  }
}

}  // namespace
}  // namespace tgfs::bench

int main(int argument_count, char** arguments) {
  tgfs::bench::Options options;
  CLI::App parser("Measures the lower bound of a group read. The root prints the latencies as JSON.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("--nodes", options.node_count, "Nodes to fork below this process");
  parser.add_option("--fan-out", options.fan_out, "Fan-out of the forked tree")->check(CLI::Range(2, 65536));
  parser.add_option("--ranks-per-node", options.ranks_per_node, "Stacks that a node digests in each round");
  parser.add_option("--stack-bytes", options.stack_bytes, "Size of a stack");
  parser.add_option("--stack-sizes", options.stack_sizes, "Instead, the sizes of all stacks of one rank");
  parser.add_option("--rounds", options.round_count, "Timed rounds")->check(CLI::PositiveNumber);
  parser.add_option("--parent", options.parent_address, "HOST:PORT of the parent; omit it for the root");
  parser.add_option("--listen", options.listen_address, "HOST:PORT that children connect to");
  parser.add_option("--remote-children", options.remote_child_count, "Children that are started separately");
  CLI11_PARSE(parser, argument_count, arguments);
  options.stack_table.assign(options.stack_sizes.empty() ? tgfs::bench::kStackCount * options.stack_bytes
                                                         : std::ranges::max(options.stack_sizes),
                             'f');
  const pid_t first_pid = getpid();
  try {
    tgfs::bench::run_floor(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tgfs_floor: {}\n", error.what());
    // Ends the whole local tree, which would otherwise wait for this process's connection.
    if (getpid() != first_pid) kill(first_pid, SIGTERM);
    return 1;
  }
}
