// The running node's side.
#include <fmt/format.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <boost/asio/post.hpp>
#include <csignal>
#include <future>
#include <variant>

#include "app/launch/succession.h"
#include "app/launch/succession_messages.h"
#include "app/launch/timing.h"
#include "host/runtime/priority.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/tenure.h"
#include "host/runtime/true_clock.h"

namespace fabric::launch {
namespace {

// A copy of this process's own memory map would stall the machine's thread, so it is not forked.
pid_t spawn(const Origin& origin) {
  std::vector<char*> words;
  words.reserve(origin.argv.size() + 1);
  for (const std::string& word : origin.argv) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  pid_t pid = 0;
  posix_spawn_file_actions_t actions;  // Asio's sockets would otherwise stay open in it
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const int error = posix_spawn(&pid, words.front(), &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start " + origin.argv.front());
  return pid;
}

bool pass_new_sockets(const runtime::LocalSocket& successor) {
  return std::ranges::all_of(runtime::tenure::copy_new(), [&](const runtime::tenure::NamedSocket& each) {
    return successor.send(messages::say(messages::kSocket, each.name), each.socket.get());
  });
}

template <class Value>
bool is_ready(const std::future<Value>& future, Nanos patience = timing::kDoorLook) {
  return future.wait_for(patience) == std::future_status::ready;
}

}  // namespace

// What the machine's thread tells the session's. It outlives whichever of them ends first.
struct Door::Ending {
  Ending(int file, std::size_t size) : memory(runtime::map_shared(file, size)) {}

  std::unique_ptr<runtime::Mapping> memory;
  std::promise<std::variant<FrameNumber, std::string>> outcome;
  std::promise<void> done;
  std::weak_ptr<Predecessor> predecessor;  // for the machine's thread
};

Door::Door(Surroundings surroundings)
    : around_(std::move(surroundings)),
      listener_(
          runtime::LocalSocket::listen(messages::doors(around_.options.plant.dir) / around_.options.name)),
      watch_(around_.context, listener_.descriptor()) {
  await_caller();
}

void Door::await_caller() {
  watch_.async_wait(watch_.wait_read, [this](boost::system::error_code error) {
    if (error) return;
    session_ = std::jthread([this](const std::stop_token& stop) {
      runtime::run_in_turn();
      runtime::keep_self_to(around_.origin.cpus);
      while (!passed_ && !stop.stop_requested() && runtime::is_readable(listener_.descriptor())) serve(stop);
      if (passed_) return around_.loop.stop();
      boost::asio::post(around_.context, [this] { await_caller(); });
    });
  });
}

void Door::serve(const std::stop_token& stop) {
  const auto caller = listener_.accept();
  const auto request = caller ? caller->receive(timing::kTimeToSpeak) : std::nullopt;
  if (!request) return;
  try {
    caller->send(request->text == messages::kRestart ? restart(stop) : hand_over(stop, *caller, *request));
  } catch (const std::exception& error) {
    runtime::tenure::end_bequest();
    spdlog::warn("did not hand over, and plays on: {}", error.what());
    caller->send(messages::say(messages::kRefused, error.what()));
  }
}

std::string Door::restart(const std::stop_token& stop) {
  const pid_t pid = spawn(around_.origin);
  const runtime::Descriptor ended = runtime::watch_process(pid);
  try {
    for (Nanos waited{0}; waited < messages::kTimeToStart && !stop.stop_requested();
         waited += timing::kDoorLook) {
      if (runtime::is_readable(ended.get()))
        throw std::runtime_error("the successor ended: see the node's log");
      if (!runtime::is_readable(listener_.descriptor(), timing::kDoorLook)) continue;
      const auto caller = listener_.accept();
      const auto request = caller ? caller->receive(timing::kTimeToSpeak) : std::nullopt;
      if (request && caller->peer() == pid) return hand_over(stop, *caller, *request);
      if (request) caller->send(messages::say(messages::kRefused, "it is being restarted already"));
    }
    throw std::runtime_error("the successor did not start in time");
  } catch (const std::exception&) {
    if (passed_) throw;
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    throw;
  }
}

void Door::welcome(const runtime::LocalSocket& successor) const {
  if (!pass_new_sockets(successor)) throw std::runtime_error("the successor did not take the sockets");
  if (around_.origin.guardian.get() >= 0) successor.send(messages::kGuardian, around_.origin.guardian.get());
  successor.send(messages::say(messages::kAnchor, std::to_string(runtime::time_anchor().count())));
  successor.send(messages::say(messages::kWelcome, std::to_string(around_.started_ns)));
}

// Throws only if the baton was not taken, and never can be.
std::string Door::hand_over(const std::stop_token& stop, const runtime::LocalSocket& successor,
                            const runtime::LocalSocket::Message& request) {
  struct stat memory {};
  if (request.text != messages::say(messages::kSucceed, std::to_string(Relay::kVersion)) ||
      fstat(request.file.get(), &memory) != 0 || std::cmp_less(memory.st_size, messages::kLeastRelayBytes))
    throw std::runtime_error("these two releases cannot hand over to each other");
  const auto ending = std::make_shared<Ending>(request.file.get(), memory.st_size);
  auto outcome = ending->outcome.get_future();
  const auto done = ending->done.get_future();
  welcome(successor);

  runtime::Loop& loop = around_.loop;
  HandOverHooks hooks = hooks_of(loop);
  hooks.on_passed = [ending, &loop](FrameNumber frame) {
    loop.stop_dialling();
    ending->outcome.set_value(frame);
  };
  hooks.on_failed = [ending](const std::string& cause) { ending->outcome.set_value(cause); };
  hooks.on_done = [ending, &loop] {
    if (runtime::tenure::on_air()) loop.interpose(nullptr);
    ending->done.set_value();
  };
  loop.post([ending, &loop, &node = around_.node, hooks = std::move(hooks)](LocalTime now) {
    const auto front = std::make_shared<Predecessor>(node, Relay(ending->memory->bytes()), hooks, now);
    ending->predecessor = front;
    loop.interpose(front);
  });
  for (bool gone = false; !is_ready(outcome);) {
    // The loop has ended, so nothing can be offered any more, and the caller's wait is all that is left.
    if (stop.stop_requested()) {
      Relay(ending->memory->bytes()).close();
      return messages::say(messages::kRefused, "it was stopped");
    }
    pass_new_sockets(successor);  // as for a foreign stream that has just been connected
    if (gone || !(gone = runtime::is_readable(successor.descriptor()))) continue;
    loop.post([ending](LocalTime) {
      if (const auto front = ending->predecessor.lock()) front->abandon("the successor ended: see its log");
    });
  }
  const auto result = outcome.get();
  if (const auto* cause = std::get_if<std::string>(&result)) {
    // Unmapping takes milliseconds, so this thread is the last to let go.
    while (ending.use_count() > 1 && !stop.stop_requested()) std::this_thread::sleep_for(timing::kDoorLook);
    throw std::runtime_error(*cause);
  }
  passed_ = true;
  runtime::notify_service_manager(fmt::format("MAINPID={}", successor.peer()));
  around_.close_web_server();
  successor.send(messages::kWebPortFree);
  const FrameNumber frame = std::get<FrameNumber>(result);
  spdlog::info("handed over to process {} in frame {}", successor.peer(), frame.value);
  while (!is_ready(done) && !stop.stop_requested()) continue;
  return messages::say(messages::kPassed, fmt::format("{} {}", frame.value, successor.peer()));
}

}  // namespace fabric::launch
