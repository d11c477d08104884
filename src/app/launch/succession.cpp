// The successor's side, and the command's.
#include "app/launch/succession.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/json.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <sstream>

#include "app/launch/succession_messages.h"
#include "app/launch/timing.h"
#include "host/runtime/priority.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/tenure.h"
#include "host/runtime/true_clock.h"
#include "web/http/server.h"

namespace fabric::launch {
namespace {

constexpr Nanos kTimeToRestart = messages::kTimeToStart + 30s;

runtime::LocalSocket knock(const std::filesystem::path& dir, const std::string& node) {
  auto socket = runtime::LocalSocket::connect(messages::doors(dir) / node);
  if (!socket)
    throw std::runtime_error(fmt::format("no node named \"{}\" is running from {}", node, dir.string()));
  return std::move(*socket);
}

std::vector<std::string> command_line_of(const std::string& process) {
  std::vector<std::string> argv;
  std::ifstream line(fmt::format("/proc/{}/cmdline", process));
  for (std::string word; std::getline(line, word, '\0');) argv.push_back(word);
  return argv;
}

std::vector<std::string> running_nodes(const std::filesystem::path& dir) {
  std::vector<std::string> nodes;
  std::error_code no_folder;
  for (const auto& door : std::filesystem::directory_iterator(messages::doors(dir), no_folder)) {
    if (running_node(dir, door.path().filename())) nodes.push_back(door.path().filename());
  }
  if (nodes.empty()) throw std::runtime_error(fmt::format("no node is running from {}", dir.string()));
  std::ranges::sort(nodes);
  return nodes;
}

// The ring has 8 or 12 frames of all that the node plays. So this holds what two planes bring in four or
// more, for a successor that is kept waiting for a CPU.
std::size_t relay_bytes(const ProcessOptions& options) {
  std::error_code no_ring;
  const std::uintmax_t ring =
      std::filesystem::file_size(runtime::ring_path(options.plant.dir, options.name), no_ring);
  return std::max<std::size_t>(messages::kLeastRelayBytes, no_ring ? 0 : ring);
}

// Returns whether the message has one. A process that is on air opens its own.
bool keep_socket(runtime::LocalSocket::Message& message, bool wanted = true) {
  const auto name = messages::after(messages::kSocket, message.text);
  if (name && wanted) runtime::tenure::add_to_bequest({*name, std::move(message.file)});
  return name.has_value();
}

}  // namespace

HandOverHooks hooks_of(runtime::Loop& loop) {
  return {.set_on_air = std::bind_front(&runtime::Loop::set_on_air, &loop),
          .hand_off = std::bind_front(&runtime::Loop::hand_off, &loop),
          .write_hand_over = std::bind_front(&runtime::Loop::write_hand_over, &loop),
          .inherit = std::bind_front(&runtime::Loop::inherit, &loop),
          .name_of = std::bind_front(&runtime::Edges::name_of, &loop.edges()),
          .socket_named = std::bind_front(&runtime::Edges::socket_named, &loop.edges()),
          .on_done = [&loop] { loop.interpose(nullptr); }};
}

Origin::Origin() : argv(command_line_of("self")), cpus(runtime::allowed_cpus()) {
  argv.front() = std::filesystem::read_symlink("/proc/self/exe");
  if (std::ranges::count(argv, messages::kTakeOverFlag) == 0) argv.emplace_back(messages::kTakeOverFlag);
  if (int signal = 0; prctl(PR_GET_PDEATHSIG, &signal) == 0 && signal != 0)
    guardian = runtime::watch_process(getppid());
}

void check_succession(const ProcessOptions& options, const std::string& web_address) {
  // It would replace the node's ring and socket with its own, which the node's user could not open.
  if (const uid_t user = knock(options.plant.dir, options.name).peer_user(); user != geteuid()) {
    throw std::runtime_error(
        fmt::format("cannot take over: the node runs as user {}; start the successor as that user, or use "
                    "`fabric restart`",
                    user));
  }
  try {
    boost::asio::io_context context;
    const boost::asio::ip::tcp::acceptor trial(context, {boost::asio::ip::make_address(web_address), 0});
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot take over: its API cannot listen on {}: {}", web_address,
                                         error.code().message()));
  }
}

Inheritance::Inheritance(const ProcessOptions& options, Origin& origin) {
  const runtime::Descriptor file(runtime::checked(memfd_create("relay", MFD_CLOEXEC), "cannot have memory"));
  const std::size_t size = relay_bytes(options);
  runtime::checked(ftruncate(file.get(), static_cast<off_t>(size)), "cannot have memory");
  memory_ = runtime::map_shared(file.get(), size);
  runtime::checked(fallocate(file.get(), 0, 0, static_cast<off_t>(size)),
                   "cannot have memory for the hand-over");
  predecessor_.emplace(knock(options.plant.dir, options.name));  // only now: it hangs up on a silent caller
  predecessor_->send(messages::say(messages::kSucceed, std::to_string(Relay::kVersion)), file.get());
  while (auto message = predecessor_->receive(timing::kTimeToWelcome)) {
    if (const auto cause = messages::after(messages::kRefused, message->text))
      throw std::runtime_error("cannot take over: " + *cause);
    keep_socket(*message);
    if (message->text == messages::kGuardian) origin.guardian = std::move(message->file);
    if (const auto anchor = messages::after(messages::kAnchor, message->text))
      runtime::set_time_anchor(Nanos{std::stoll(*anchor)});
    if (const auto started = messages::after(messages::kWelcome, message->text)) {
      started_ns_ = std::stoll(*started);
      runtime::tenure::set_on_air(false);
      return;
    }
  }
  throw std::runtime_error(
      "cannot take over: the running node does not answer, or is handing over to another");
}

bool Inheritance::hear_last_message(Nanos patience) {
  while (!heard_last_message_ && runtime::is_readable(predecessor_->descriptor(), patience)) {
    auto message = predecessor_->receive(patience);
    heard_last_message_ = !message || !keep_socket(*message, !runtime::tenure::on_air());
  }
  return heard_last_message_;
}

std::string Inheritance::take_over(runtime::Loop& loop, NodeRole& node) {
  HandOverHooks hooks = hooks_of(loop);
  hooks.on_passed = [&loop](FrameNumber frame) {
    loop.aside([frame] { spdlog::info("took over in frame {}", frame.value); }, {});
  };
  hooks.on_failed = [this, &loop](const std::string& cause) {
    failure_ = cause;
    loop.stop();
  };
  hooks.on_done = [this, &loop] {
    loop.interpose(nullptr);
    // The relay is still being read in this turn.
    loop.post([this, &loop](LocalTime) {
      loop.aside(
          [this, &loop] {
            memory_.reset();
            loop.drop_stand_ins();
            runtime::tenure::end_bequest();
          },
          {});
    });
  };
  loop.aside([] {}, {});  // so that its thread is not started at the worst moment
  loop.interpose(std::make_shared<Successor>(node, Relay(memory_->bytes()), std::move(hooks), loop.now()));
  // If the old process dies, this one must let go of the node's ports, for its next start.
  watcher_ = std::jthread([this, &loop](const std::stop_token& stop) {
    runtime::run_in_turn();
    while (!stop.stop_requested() && !runtime::tenure::on_air()) {
      if (!hear_last_message(timing::kWatchLook)) continue;
      return loop.post([this, &loop](LocalTime) {
        if (runtime::tenure::on_air() || !failure_.empty()) return;
        failure_ = "the running node has ended, or called the hand-over off";
        loop.stop();
      });
    }
  });
  loop.rehearse(node);
  if (!runtime::tenure::on_air()) watcher_ = {};
  return runtime::tenure::on_air() || !failure_.empty() ? failure_ : "it was stopped";
}

void Inheritance::once_web_port_is_free(const std::function<void()>& open) try {
  watcher_ = {};
  // It has given up the node, so it can only be in the way by now.
  if (!hear_last_message(timing::kTimeToWelcome)) kill(predecessor_->peer(), SIGKILL);
  // A server that has been stopped keeps its port for a moment.
  for (Nanos waited{0};; waited += timing::kSuccessorPortLook) try {
      return open();
    } catch (const http::ListenError&) {
      if (waited > timing::kTimeToWelcome) throw;
      std::this_thread::sleep_for(timing::kSuccessorPortLook);
    }
} catch (const std::exception& error) {
  spdlog::error("plays, but serves no API: {}", error.what());
}

std::optional<pid_t> running_node(const std::filesystem::path& dir, const std::string& node) {
  const auto socket = runtime::LocalSocket::connect(messages::doors(dir) / node);
  return socket ? std::optional(socket->peer()) : std::nullopt;
}

std::optional<pid_t> running_successor(const std::filesystem::path& dir, const std::string& node) {
  const std::optional<pid_t> pid = running_node(dir, node);
  return pid && std::ranges::count(command_line_of(std::to_string(*pid)), messages::kTakeOverFlag) != 0
             ? pid
             : std::nullopt;
}

void restart_nodes(const RestartOptions& options) {
  for (const std::string& node : options.nodes.empty() ? running_nodes(options.dir) : options.nodes) {
    const runtime::LocalSocket socket = knock(options.dir, node);
    const runtime::Descriptor old = runtime::watch_process(socket.peer());
    socket.send(messages::kRestart);
    const auto answer = socket.receive(kTimeToRestart);
    if (!answer) throw std::runtime_error(fmt::format("{} gave no answer: see its log", node));
    if (const auto cause = messages::after(messages::kRefused, answer->text))
      throw std::runtime_error(fmt::format("{} plays on, and was not restarted: {}", node, *cause));
    std::int64_t frame = 0;
    pid_t pid = 0;
    std::istringstream(messages::after(messages::kPassed, answer->text).value_or("")) >> frame >> pid;
    runtime::is_readable(old.get(), timing::kTimeToWelcome);
    if (options.json) {
      std::cout << boost::json::object{{"name", node}, {"frame", frame}, {"pid", pid}} << std::endl;
    } else {
      std::cout << fmt::format("{} handed over to process {} in frame {}.", node, pid, frame) << std::endl;
    }
  }
}

}  // namespace fabric::launch
