#include "runtime/anchor/server.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <map>

#include "base/common/child_process.h"
#include "provider/process/process.h"
#include "runtime/anchor/protocol.h"

namespace tgfs::process {
namespace {

constexpr timespec kRankCheckInterval{.tv_sec = 1};

class Anchor {
 public:
  explicit Anchor(std::string daemon_path) : daemon_path_(std::move(daemon_path)) {}

  void serve_clients() {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    for (bool is_needed = true; is_needed;) {
      std::vector<pollfd> events = {{STDIN_FILENO, POLLIN}};
      for (const auto& [pid, server] : servers_)
        events.push_back({server.is_ending ? -1 : server.client.connection.get(), POLLIN});
      const int event_count = ppoll(events.data(), events.size(), &kRankCheckInterval, &no_signals);
      auto event = events.begin();
      for (auto& [pid, server] : servers_) {
        if ((++event)->revents != 0) server.is_ending = kill(pid, SIGTERM) == 0;
      }
      if (events[0].revents != 0) accept_client();
      const bool has_children = reap_children();
      is_needed = event_count != 0 || has_children || has_ranks();
    }
  }

 private:
  struct NodeServer {
    AnchorPeer client;
    bool is_ending = false;
  };

  void accept_client() {
    auto client = accept_anchor_client(STDIN_FILENO);
    if (!client) return;
    std::array<FileDescriptor, 3> streams;
    const auto request = receive_anchor_request(*client, streams);
    if (!request) return;
    if (request->arguments.empty()) {
      if (const auto rank = Process::open(client->pid)) rank_keys_.push_back((*rank)->get_key());
      return send_anchor_reply(*client, getpid());
    }
    const Result<pid_t> pid = start_node_server(*request, streams);
    if (pid) return static_cast<void>(servers_.emplace(*pid, NodeServer{std::move(*client)}));
    dprintf(streams[STDERR_FILENO].get(), "tgfsd: %s\n", pid.error().message.c_str());
    send_anchor_reply(*client, W_EXITCODE(EXIT_FAILURE, 0));
  }

  // The child may trace the ranks, so the request chooses neither its program nor its libraries.
  Result<pid_t> start_node_server(AnchorRequest request, const std::array<FileDescriptor, 3>& streams) const {
    for (std::string& variable : request.environment) {
      if (!variable.starts_with("LD_")) putenv(variable.data());
    }
    request.arguments.insert(request.arguments.begin(), daemon_path_);
    std::ignore = chdir(request.working_directory.c_str());
    Result<pid_t> pid =
        start_program(request.arguments, {.child = {.has_own_session = true},
                                          .streams = {streams[0].get(), streams[1].get(), streams[2].get()}});
    std::ignore = chdir("/");
    clearenv();
    return pid;
  }

  // Returns whether a child is left.
  bool reap_children() {
    int status = 0;
    pid_t pid = 0;
    while ((pid = waitpid(-1, &status, WNOHANG)) > 0) {
      if (const auto server = servers_.extract(pid)) send_anchor_reply(server.mapped().client, status);
    }
    return pid == 0;
  }

  bool has_ranks() {
    while (!rank_keys_.empty() && !Process::reopen(rank_keys_.back())) rank_keys_.pop_back();
    return !rank_keys_.empty();
  }

  const std::string daemon_path_;
  std::map<pid_t, NodeServer> servers_;
  std::vector<uint64_t> rank_keys_;
};

}  // namespace

Status run_tracing_anchor(const std::string& daemon_path) {
  // A node server that detaches must remain a descendant.
  if (prctl(PR_SET_NAME, "tgfs-anchor") != 0 || prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || chdir("/") != 0 ||
      listen(STDIN_FILENO, SOMAXCONN) != 0) {
    return make_system_error("cannot start the tracing anchor");
  }
  // The launcher has bound the rank that started this process to its core.
  cpu_set_t all_cpus;
  std::memset(&all_cpus, 0xff, sizeof all_cpus);
  sched_setaffinity(0, sizeof all_cpus, &all_cpus);
  // SIGCHLD arrives only during ppoll, and ends it.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGCHLD, [](int /*number*/) {});
  std::signal(SIGPIPE, SIG_IGN);
  Anchor(daemon_path).serve_clients();
  return {};
}

}  // namespace tgfs::process
