// How the two processes of a hand-over find each other, on a socket in the plant's folder.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <thread>

#include "app/launch/process.h"
#include "app/roles/hand_over.h"
#include "host/runtime/local_socket.h"
#include "host/runtime/loop.h"

namespace fabric::launch {

// How this process was started, and so how to start its successor. Take it before any thread is placed.
struct Origin {
  Origin();

  std::vector<std::string> argv;  // the first is where the program was, and so where a later release is
  std::vector<int> cpus;
  runtime::Descriptor guardian;  // the process that this one must not outlive, if any
};

HandOverHooks hooks_of(runtime::Loop& loop);  // all but the outcome's

// Throws, with the cause, if this process could take the node over but not carry on as it does.
void check_succession(const ProcessOptions& options, const std::string& web_address);

// The successor's side. Making it turns the process off air, and gives it the running node's sockets.
class Inheritance {
 public:
  // Throws, with the cause, if there is no such node or it refuses.
  Inheritance(const ProcessOptions& options, Origin& origin);

  std::int64_t started_ns() const { return started_ns_; }

  // Returns nothing once the node plays, and otherwise the cause.
  std::string take_over(runtime::Loop& loop, NodeRole& node);

  // For another thread, after that. It waits until the old process has closed its web server, and ends
  // one that is frozen.
  void once_web_port_is_free(const std::function<void()>& open);

 private:
  // Takes the sockets that the old process has opened since. Returns whether it has said anything else, or
  // ended.
  bool hear_last_message(Nanos patience);

  std::optional<runtime::LocalSocket> predecessor_;
  bool heard_last_message_ = false;
  std::unique_ptr<runtime::Mapping> memory_;
  std::int64_t started_ns_ = 0;
  std::string failure_;
  std::jthread watcher_;
};

// The running node's side. It serves one caller at a time, on a thread that it has only meanwhile.
class Door {
 public:
  struct Surroundings {
    const ProcessOptions& options;
    const Origin& origin;
    std::int64_t started_ns;
    runtime::Loop& loop;
    NodeRole& node;
    boost::asio::io_context& context;  // which must be stopped before this is destroyed
    std::function<void()> close_web_server;
  };

  explicit Door(Surroundings surroundings);
  ~Door() { watch_.release(); }

 private:
  struct Ending;

  void await_caller();
  void serve(const std::stop_token& stop);
  std::string restart(const std::stop_token& stop);
  std::string hand_over(const std::stop_token& stop, const runtime::LocalSocket& successor,
                        const runtime::LocalSocket::Message& request);
  void welcome(const runtime::LocalSocket& successor) const;

  Surroundings around_;
  runtime::LocalSocket listener_;
  boost::asio::posix::stream_descriptor watch_;
  bool passed_ = false;
  std::jthread session_;
};

// The process that now runs that node on this host, if any.
std::optional<pid_t> running_node(const std::filesystem::path& dir, const std::string& node);

// The same, if it got there by taking over.
std::optional<pid_t> running_successor(const std::filesystem::path& dir, const std::string& node);

struct RestartOptions {
  std::vector<std::string> nodes;  // none: all on this host
  std::filesystem::path dir;
  bool json = false;
};

// Has each node in turn start its successor and hand over. Throws, with the cause, at the first that cannot.
void restart_nodes(const RestartOptions& options);

}  // namespace fabric::launch
