#include "lab/harness/real_time.h"

#include <fcntl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>

#include "host/runtime/layout.h"
#include "host/runtime/priority.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/true_clock.h"

namespace fabric::lab {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kRingBytesPerReader = 512 << 20;
constexpr std::size_t kDestinationsPerReader = 2'500;

}  // namespace

RealTime::RealTime() : launched_(runtime::true_now()) {
  signals_.async_wait([](const auto& error, int) {
    if (!error) throw std::runtime_error("interrupted");
  });
}

TrueTime RealTime::now() const { return runtime::true_now(); }

void RealTime::at(TrueTime time, std::function<void()> task) {
  auto timer = std::make_shared<asio::steady_timer>(context_, time - now());
  timer->async_wait([timer, task = std::move(task)](const auto&) { task(); });
}

void RealTime::aside(std::function<void()> work) { asio::post(worker_, std::move(work)); }
void RealTime::flush() { asio::post(worker_, asio::use_future).wait(); }

void RealTime::request(ProcessId to, web::Request request, OnResponse done) {
  clients_[to].send(
      std::move(request), [done = std::move(done)](http::Result result) { done(std::move(result.response)); },
      kRequestTimeout);
}

Bytes RealTime::map_ring(const std::filesystem::path& path) {
  const runtime::Descriptor file{
      runtime::checked(open(path.c_str(), O_RDWR), "cannot open " + path.string())};
  return rings_.emplace_back(runtime::map_shared(file.get(), std::filesystem::file_size(path)))->bytes();
}

bool RealTime::watch_added(const Plant& plant, const std::filesystem::path& dir, DestinationId id,
                           Judge& judge) {
  const PlayingNodes nodes = plant.destinations[id].nodes();
  const auto path_of = [&](ProcessId node) {
    return runtime::ring_path(dir, runtime::added_ring_name(plant.processes[node].name, id));
  };
  if (!std::ranges::all_of(nodes, [&](ProcessId node) { return std::filesystem::exists(path_of(node)); }))
    return false;
  for (const ProcessId node : nodes) judge.attach_added(id, node, map_ring(path_of(node)));
  return true;
}

void RealTime::watch(const Plant& plant, const std::filesystem::path& dir, unsigned readers, Judge& judge) {
  std::size_t destinations = 0;
  std::size_t bytes = 0;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    const auto path = runtime::ring_path(dir, plant.processes[id].name);
    if (plant.processes[id].destinations.empty() || !std::filesystem::exists(path)) continue;
    judge.attach(id, map_ring(path));
    bytes += std::filesystem::file_size(path);
    destinations += plant.processes[id].destinations.size();
  }
  const auto needed =
      static_cast<unsigned>(1 + std::max(destinations / kDestinationsPerReader, bytes / kRingBytesPerReader));
  if (destinations > 0) judge.watch(runtime::true_now, readers != 0 ? readers : needed);
  runtime::run_in_real_time(runtime::Urgency::takes);  // operators send on schedule
  judge.enlist();
  aside([&judge] { judge.enlist(); });
}

}  // namespace fabric::lab
