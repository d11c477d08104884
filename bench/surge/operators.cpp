#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/json/parse.hpp>
#include <deque>

#include "bench/surge/surge.h"
#include "host/runtime/layout.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"

namespace fabric::surge {
namespace {

using runtime::true_now;

constexpr Nanos kPatience = 200ms;  // with no answer, before the next replica is asked as well
constexpr std::size_t kMostSendings = 6;

// From each room, to its own replica and to each other. Further requests wait their turn.
constexpr std::size_t kHomeConnections = 320;
constexpr std::size_t kOtherConnections = 32;

// Those of one room.
class Operators {
 public:
  Operators(const Setting& setting, ProcessId home, const std::vector<lab::TimedSalvo>& salvos,
            std::vector<Answered>& answers)
      : replicas_(setting.plant.replicas), home_(home), salvos_(salvos), answers_(answers) {
    const runtime::PortLayout layout(setting.plant, setting.base_port);
    for (const ProcessId id : replicas_) {
      lines_.push_back({http::Client(context_, layout.url(setting.plant, id, true),
                                     launch::access_as(security::Rank::admin, setting.credentials)),
                        id == home ? kHomeConnections : kOtherConnections});
      for (std::size_t count = 0; count < lines_.back().connections; ++count)
        lines_.back().client.send({"GET", "/readyz"}, [](auto) {});
    }
    context_.run();
    context_.restart();
  }

  void run(TrueTime start) {
    pthread_setname_np(pthread_self(), "operators");
    start_ = start;
    send_from(0);
    context_.run();
  }

 private:
  struct Line {
    http::Client client;
    std::size_t connections = 0;
    std::size_t open = 0;
    std::deque<std::size_t> waiting;
  };

  void at(TrueTime time, std::function<void()> task) {
    auto timer = std::make_shared<boost::asio::steady_timer>(context_, time - true_now());
    timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
  }

  void send_from(std::size_t salvo) {
    for (; salvo < salvos_.size(); ++salvo) {
      if (salvos_[salvo].via != home_) continue;
      if (start_ + salvos_[salvo].at > true_now()) break;
      send(salvo);
    }
    if (salvo < salvos_.size()) at(start_ + salvos_[salvo].at, [this, salvo] { send_from(salvo); });
  }

  void send(std::size_t salvo) {
    Answered& answer = answers_[salvo];
    if (answer.status != 0 || answer.sendings == kMostSendings) return;
    const std::size_t home = std::ranges::find(replicas_, home_) - replicas_.begin();
    Line& line = lines_[(home + answer.sendings++) % lines_.size()];
    line.waiting.push_back(salvo);
    pump(line);
    at(true_now() + kPatience, [this, salvo] { send(salvo); });
  }

  void pump(Line& line) {
    for (; !line.waiting.empty() && line.open < line.connections; line.waiting.pop_front()) {
      const std::size_t salvo = line.waiting.front();
      if (answers_[salvo].status != 0) continue;  // answered while this resend waited for a connection
      ++line.open;
      line.client.send({"POST", "/api/v1/salvos", salvos_[salvo].body},
                       [this, &line, salvo](const http::Result& result) {
                         --line.open;
                         pump(line);
                         if (result.response && result.response->status != 504) note(salvo, *result.response);
                       });
    }
  }

  // A refusal does not end the wait for an earlier sending.
  void note(std::size_t salvo, const web::Response& response) {
    Answered& answer = answers_[salvo];
    if (answer.status != 0 && (answer.status < 300 || response.status >= 300)) return;
    const TrueTime due = start_ + salvos_[salvo].at;
    answer.status = response.status;
    answer.reply = true_now() - due;
    if (response.status >= 300) return;
    const auto reply = boost::json::parse(response.body);
    if (reply.at("outcome") != "accepted" || reply.at("rejected") != 0) {
      answer.status = 409;
    } else {
      answer.cut = TrueTime{Nanos{reply.at("time_ns").as_int64()}} - due;
    }
  }

  boost::asio::io_context context_{1};
  const std::vector<ProcessId>& replicas_;
  ProcessId home_;
  const std::vector<lab::TimedSalvo>& salvos_;
  std::vector<Answered>& answers_;
  std::deque<Line> lines_;
  TrueTime start_;
};

void watch_status(const std::stop_token& stop, const Setting& setting) {
  runtime::run_in_turn();  // or reading the list would starve the kernel's own threads, and so the disk
  const runtime::PortLayout layout(setting.plant, setting.base_port);
  for (std::size_t turn = 0; !stop.stop_requested(); ++turn, std::this_thread::sleep_for(1s)) {
    const ProcessId replica = setting.plant.replicas[turn % setting.plant.replicas.size()];
    http::BlockingClient(layout.url(setting.plant, replica, true),
                         launch::access_as(security::Rank::viewer, setting.credentials))
        .send({"GET", "/api/v1/destinations"});
  }
}

// Each keeps its connection, as a panel would, and they are spread over the second.
void watch_node(const std::stop_token& stop, const Setting& setting, std::size_t number) {
  const Plant& plant = setting.plant;
  const ProcessId node = plant.destinations[number * plant.destinations.size() / setting.watchers].node;
  http::BlockingClient client(runtime::PortLayout(plant, setting.base_port)
                                  .url(plant, plant.replicas[number % plant.replicas.size()], true),
                              launch::access_as(security::Rank::viewer, setting.credentials));
  auto next = std::chrono::steady_clock::now() + Nanos(1s) * number / setting.watchers;
  for (; !stop.stop_requested(); next += 1s) {
    std::this_thread::sleep_until(next);
    client.send({"GET", "/api/v1/destinations?node=" + plant.processes[node].name});
  }
}

}  // namespace

std::vector<Answered> operate(const Setting& setting, const std::vector<lab::TimedSalvo>& salvos,
                              const std::function<void()>& on_start) {
  std::vector<Answered> answers(salvos.size());
  std::deque<Operators> rooms;
  for (const ProcessId replica : setting.plant.replicas)
    rooms.emplace_back(setting, replica, salvos, answers);
  const std::jthread watcher(watch_status, std::cref(setting));
  std::vector<std::jthread> panels;
  for (std::size_t number = 0; number < setting.watchers; ++number)
    panels.emplace_back(watch_node, std::cref(setting), number);
  on_start();
  std::vector<std::jthread> threads;
  threads.reserve(rooms.size());
  const TrueTime start = true_now();
  for (Operators& room : rooms) threads.emplace_back(&Operators::run, &room, start);
  threads.clear();
  return answers;
}

}  // namespace fabric::surge
