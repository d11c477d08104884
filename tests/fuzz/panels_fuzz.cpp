// Gives the input to each protocol's session: as it is, and for SW-P-08 also cut up and soundly framed.
#include "panels/swp08.h"
#include "panels/tally_input.h"
#include "panels/videohub.h"
#include "plant/load.h"
#include "tests/fuzz/tiny_plant.h"

namespace {

using namespace fabric;
using namespace fabric::panels;

Matrix tiny_matrix() {
  static const Plant plant = parse_plant(std::string(test::kTiny) + R"(tally.allow = "127.0.0.1")");
  StatusSnapshot::Contents contents;
  for (const Destination& each : plant.destinations)
    contents.observations.push_back(std::make_shared<const Observation>(
        Observation{Flows(each.first_route.begin(), each.first_route.end())}));
  contents.numbers = std::make_shared<const registry::PanelNumbers>(
      registry::NumberedNames{{"cam2", "gone", "cam1"}, {"mon1", "gone", "mon2"}}, plant);
  return Matrix(std::make_shared<const StatusSnapshot>(plant, std::move(contents)));
}

void converse(const Matrix& matrix, Session&& session, std::string_view bytes) {
  for (Time now; !bytes.empty(); now += 7ms) bytes.remove_prefix(session.read(now, bytes));
  session.on_quiet(Time::max());
  for (const Order& order : session.outbox.orders) {
    matrix.routes_for(order.connects);
    order.on_answer({0});
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const Matrix matrix = tiny_matrix();
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  std::string frames;
  for (std::size_t at = 0; at + 2 <= size; at += 2 + data[at] % 10)
    frames +=
        swp08::Writer(swp08::Command{data[at + 1]}, false).text(bytes.substr(at + 2, data[at] % 10)).framed();
  Counts counts;
  SourceLamps lamps;
  const auto on_tally = [&](std::string_view packet) { read_tally(matrix, packet, counts, lamps); };
  converse(matrix, Swp08Session(matrix, counts, "here", 0ns), bytes);
  converse(matrix, Swp08Session(matrix, counts, "here", 0ns), frames);
  converse(matrix, VideohubSession(matrix, counts, "here"), bytes);
  converse(matrix, TallySession(on_tally), bytes);
  on_tally(bytes);
  if (!tsl::parse(tsl::write({}, bytes))) std::abort();
  return 0;
}
