// What the as-run log costs to write, and to ask. See journal/as-run-log.md.
//   as_run_bench FOLDER CHANGES-A-SECOND SECONDS [DESTINATIONS]
#include <fmt/format.h>

#include <random>

#include "control/catalog.h"
#include "host/store/as_run_store.h"
#include "plant/load.h"
#include "registry/as_run/query.h"
#include "registry/state/catalog.h"

namespace fabric::as_run {
namespace {

std::shared_ptr<const registry::Catalog> stored_catalog(const Plant& plant) {
  return std::make_shared<registry::Catalog>(
      registry::Catalog::read(make_catalog(plant).SerializeAsString()).value());
}

constexpr PlantTime kFirst = PlantTime{} + 1'800'000'000s;
constexpr int kSources = 2'400;

Plant plant_of(int destinations) {
  return parse_plant(fmt::format(R"(
    formats.small = {{ width = 32, height = 18 }}
    formats.mono = {{ channels = 1, encoding = "L16", packet_time = "1ms" }}
    registry = [{{ name = "reg" }}]
    router = [{{ name = "hub" }}]
    node = [{{ name = "n{{1..20}}" }}]
    link = [{{ a = "hub", b = ["reg", "n{{1..20}}"] }}]
    source = [{{ name = "venue-camera{{1..{}}}", node = "n1", video = "small", audio = "mono", data = true }}]
    destination = [{{ name = "room-monitor{{1..{}}}", node = "n2", video = "small", audio = "mono", data = true }}])",
                                 kSources, destinations));
}

// As Larkspur's: five twelfths in salvos of 500, and the rest in small salvos and single takes, each with an
// id of 32 random digits. The last tenth of the destinations never switch.
class Traffic {
 public:
  explicit Traffic(const Plant& plant) : plant_(plant), catalog_(stored_catalog(plant)) {}

  Batches second(PlantTime from, int changes) {
    Batch batch{catalog_};
    for (big_ += changes * 5 / 12; big_ >= 500; big_ -= 500) batch.salvos.push_back(salvo(from, 500));
    for (int left = changes * 7 / 12; left > 0; left -= std::ssize(batch.salvos.back()->result.routes))
      batch.salvos.push_back(salvo(from, std::min<int>(left, dice_() % 2 == 0 ? 1 : 2 + dice_() % 10)));
    return {std::make_shared<const Batch>(std::move(batch))};
  }

 private:
  std::shared_ptr<const registry::Record> salvo(PlantTime from, int routes) {
    registry::Record record{.entry = ++entry_};
    record.result = {.id = fmt::format("{:016x}{:016x}", dice_(), dice_()),
                     .time = from + dice_() % 45 * 20ms,
                     .who = fmt::format("operator{0} at 10.1.2.{0}", dice_() % 40)};
    for (int i = 0; i < routes; ++i) {
      RouteResult& route = record.result.routes.emplace_back();
      route.destination = dice_() % (plant_.destinations.size() * 9 / 10);
      route.state = TakeState::cut;
      route.frame = route.aired_from = first_due(plant_.destinations[route.destination], record.result.time);
      const Source& before = plant_.sources[dice_() % kSources];
      const Source& after = plant_.sources[dice_() % kSources];
      for (std::uint32_t level = 0; level < after.flows.size(); ++level)
        route.levels.push_back({level, before.flows[level], after.flows[level], true});
    }
    return std::make_shared<const registry::Record>(std::move(record));
  }

  const Plant& plant_;
  std::shared_ptr<const registry::Catalog> catalog_;
  std::mt19937_64 dice_;
  Revision entry_ = 0;
  int big_ = 0;
};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run(const std::filesystem::path& folder, int changes, int seconds, int destinations) {
  std::filesystem::create_directories(folder);
  const Plant plant = plant_of(destinations);
  const Options options{store::open_as_run(folder)};
  Traffic traffic(plant);
  double cpu = 0;
  for (int second = 0; second < seconds; ++second) {
    const PlantTime from = kFirst + second * 1s;
    const Batches batches = traffic.second(from, changes);
    cpu -= cpu_seconds();
    Archive(options).write(batches, {.watched = Spans(Span(epoch_ns(from), epoch_ns(from + 1s)))}, {});
    cpu += cpu_seconds();
  }
  const double bytes = static_cast<double>(std::filesystem::file_size(folder / "as-run.sqlite")) / seconds;
  fmt::print("writing: {:.1f}% of a core, {:.1f} bytes a change, {:.2f} GB a day\n", 100 * cpu / seconds,
             bytes / changes, bytes * 86'400 / 1e9);

  const PlantTime end = kFirst + seconds * 1s;
  const View view{.storage = options.storage,
                  .catalog = stored_catalog(plant),
                  .covered = decode_spans(Archive(options).load().covered())};
  const StatusSnapshot status(plant, {.time = end});
  const auto ask = [&](std::string_view what, Question question, const std::string& destination = "") {
    if (!destination.empty()) {
      question.names = {destination};
      question.is_destination = [&](const std::string& name) { return name == destination; };
    }
    const double before = cpu_seconds();
    const std::size_t items = answer(question, view, status).items.size();
    fmt::print("{}: {} takes in {:.1f} ms\n", what, items, 1e3 * (cpu_seconds() - before));
  };
  ask("the last 200 lines", {.limit = 200});
  ask("the last 100,000 lines", {.limit = 100'000});
  ask("200 lines from the first minute", {.until = kFirst + 1min, .limit = 200});
  ask("the last 50 lines of one destination", {.limit = 50}, "room-monitor7");
  ask("all of one destination", {.limit = 100'000}, "room-monitor7");
  ask("all of one that never switched", {.limit = 100'000}, plant.destinations[destinations - 1].name);
}

}  // namespace
}  // namespace fabric::as_run

int main(int count, char** arguments) {
  if (count < 4) return 2;
  fabric::as_run::run(arguments[1], std::stoi(arguments[2]), std::stoi(arguments[3]),
                      count > 4 ? std::stoi(arguments[4]) : 9'000);
}
