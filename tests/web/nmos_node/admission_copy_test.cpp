// Which of two senders on a port is whose, across a node's kill.
#include "web/nmos_node/admission_copy.h"

#include "tests/base/io/silent_io.h"
#include "tests/known_issue.h"
#include "tests/node/edge/scripted_sender.h"

namespace fabric::nmos_node {
namespace {

constexpr std::uint16_t kPort = 5004;
constexpr std::array<std::uint32_t, 2> kSsrcs{0x11, 0x22};  // of each spare's sender

// One run of a node, which tells its inputs what its panel would.
class NodeRun final : public test::SilentIo {
 public:
  NodeRun(const Plant& plant, std::string& disk)
      : edges_(plant, 1, *this), copy_(*this, {disk, [&disk](const std::string& text) { disk = text; }}) {}

  EdgeSocket open_edge(const std::string& /*address*/, std::uint16_t port) override { return port; }
  void offload(std::function<void()> work, std::function<void(LocalTime)> done) override {
    writes_.emplace_back(std::move(work), std::move(done));
  }

  void connect(FlowId spare) {
    const std::string key = std::to_string(spare);
    edges_.inputs().recall(spare, copy_.of(key));
    edges_.inputs().set_stream(spare, 100 + spare, false);
    edges_.inputs().name_sender(spare, "sender " + key, "");
    edges_.inputs().bind(spare, {{{"127.0.0.1", kPort}, 97}});
  }

  void hear(std::uint32_t ssrc) {
    for (std::uint16_t number = 0; number < 10; ++number) {
      const wire::RtpHeader header{
          .payload_type = 97, .sequence = number, .timestamp = 48U * number, .ssrc = ssrc};
      edges_.on_packet(now_ += 1ms, kPort, scripted::rtp_packet(header, scripted::words(48, 0, 1)), 0);
    }
    for (const FlowId spare : {0, 1}) copy_.keep(std::to_string(spare), edges_.inputs().admissions(spare));
  }

  void finish_writes() {
    while (!writes_.empty()) {
      for (const auto& [work, done] : std::exchange(writes_, {})) {
        work();
        done({});
      }
    }
  }

  bool has_taken(FlowId spare, std::uint32_t ssrc) {
    const edge::Admissions taken = edges_.inputs().admissions(spare);
    return !taken.empty() && taken.front().sender.ssrc == ssrc;
  }

 private:
  std::vector<std::pair<std::function<void()>, std::function<void(LocalTime)>>> writes_;
  Edges edges_;
  AdmissionCopy copy_;
  PlantTime now_ = scripted::kBegin;
};

void expect_a_kill_to_swap_nothing(bool is_on_disk) {
  const Plant plant = parse_plant(R"(
    house_rate = 25
    registry = [{ name = "reg" }]
    node = [{ name = "out" }]
    source = [{ name = "spare{1,2}", node = "out", spare = true, audio = { channels = 2, encoding = "L16" } }]
  )");
  std::string disk;
  NodeRun killed(plant, disk);
  for (const FlowId spare : {0, 1}) {
    killed.connect(spare);
    killed.hear(kSsrcs[spare]);
    ASSERT_TRUE(killed.has_taken(spare, kSsrcs[spare]));
  }
  if (is_on_disk) killed.finish_writes();

  NodeRun next(plant, disk);
  for (const FlowId spare : {0, 1}) next.connect(spare);
  next.hear(kSsrcs[0]);
  EXPECT_FALSE(next.has_taken(1, kSsrcs[0])) << "the first sender plays as the second";
  EXPECT_TRUE(next.has_taken(0, kSsrcs[0]));
}

TEST(KilledNode, KeepsTwoSendersOnAPortApart) { expect_a_kill_to_swap_nothing(true); }

TEST(KilledNode, KnownIssueKeepsThemApartThoughItHadJustHeardThem) {
  const test::KnownIssue issue("the first sender plays as the second");
  expect_a_kill_to_swap_nothing(false);
}

}  // namespace
}  // namespace fabric::nmos_node
