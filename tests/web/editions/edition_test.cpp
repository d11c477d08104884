#include <gmock/gmock.h>

#include "host/runtime/layout.h"
#include "mesh/streams.h"
#include "plant/change.h"
#include "web/editions/summary.h"

namespace fabric {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kFile = R"(
  defaults.process.clock = { max_offset = "5ms", max_drift_ppm = 20 }
  defaults.link = { asymmetry = "random" }
  defaults.source = { audio = true, data = true, node = "in" }
  defaults.destination = { audio = true, data = true, node = "out" }
  registry = [{ name = "reg" }]
  router = [{ name = "hub" }]
  node = [{ name = "{in,out}" }]
  link = [{ a = "hub", b = "{reg,in}" }, { a = "hub", b = "out", plane = "red" }, { a = "hub", b = "out", plane = "blue" }]
  source = [{ name = "cam{1..3}" }]
  destination = [{ name = "mon{1..3}", route = "cam1" }]
)";

using Edits = std::vector<std::pair<std::string_view, std::string_view>>;

std::shared_ptr<const Plant> edited(const Plant& plant, const Edits& edits) {
  PlantText text = plant.edition.text;
  for (const auto& [from, to] : edits) text.toml.replace(text.toml.find(from), from.size(), to);
  return next_edition(plant, 1, text, {});
}

std::string summary(const Plant& before, const Plant& after) {
  return editions::summarise(editions::differences(before, after));
}

const Plant& first() {
  static const Plant plant = parse_plant(kFile, "studio.toml", 7);
  return plant;
}

const Edits& growth() {
  static const Edits edits{
      {"\"hub\" }]", "\"{far,hub}\" }]"},
      {"link = [", R"(link = [{ a = "far", b = "{hub,in}" }, { a = "hub", b = "in", mtu = 9000 },)"},
      {"cam{1..3}", "cam{0..3}"},
      {"mon{1..3}", "mon{0..3}"}};
  return edits;
}

TEST(Edition, WhatSurvivesKeepsItsIdItsDrawnValuesItsPortsAndItsLabels) {
  const auto next = edited(first(), growth());
  EXPECT_EQ(summary(first(), *next), "add destination mon0, add 3 links, add router far, add source cam0");
  EXPECT_TRUE(needs_restart(first(), *next).empty());
  EXPECT_TRUE(std::ranges::equal(first().links, std::span(next->links).first(first().links.size())));
  EXPECT_TRUE(std::equal(first().flows.begin(), first().flows.end(), next->flows.begin()));
  EXPECT_EQ(next->destinations[3].first_route, next->sources[0].flows);
  EXPECT_EQ(fingerprint(*next), fingerprint(first()));

  const runtime::PortLayout before(first(), 7000);
  const runtime::PortLayout after(*next, 7000);
  for (const ProcessId id : present(first().processes)) EXPECT_EQ(after.http_port(id), before.http_port(id));
  EXPECT_GE(after.udp_port(next->process_ids.at("in"), 1, Traffic::live), 7000 + before.port_count());

  const Streams streams(*next);
  std::set<StreamId> labels;
  for (const FlowId flow : present(next->flows)) {
    for (const Plane plane : kPlanes) {
      const StreamId label = streams.of(flow, plane);
      EXPECT_TRUE(flow >= first().flows.size() || label == Streams(first()).of(flow, plane));
      EXPECT_TRUE(labels.insert(label).second && label < streams.count());
      EXPECT_EQ(std::pair(streams.flow(label), streams.plane(label)), std::pair(flow, plane));
    }
  }
}

TEST(Edition, AForeignInputIsRetunedInPlace) {
  const auto guest = edited(
      first(), {{"source = [",
                 "source = [{ name = 'guest', locked_within = '1us', data = false, audio.input = 5000 },"}});
  for (const char* tuning : {"audio.input = 5002", "audio.input = 5000, audio.payload_type = 112",
                             "audio.input = 5000, input_buffer = '20ms'"}) {
    const auto next = edited(*guest, {{"audio.input = 5000", tuning}});
    EXPECT_EQ(summary(*guest, *next), "retune source guest");
    EXPECT_EQ(next->flows.size(), guest->flows.size());
  }
  EXPECT_EQ(summary(*guest, *edited(*guest, {{"'1us'", "'2us'"}})), "replace source guest");
}

TEST(Edition, ARemovedIdIsNeverUsedAgain) {
  const auto without =
      edited(first(), {{"cam{1..3}", "cam{1,3}"}, {R"({ a = "hub", b = "out", plane = "red" },)", ""}});
  EXPECT_EQ(summary(first(), *without), "remove link hub to out, remove source cam2");
  EXPECT_EQ(without->source_ids.at("cam3"), 2);
  EXPECT_THAT(present(without->links), ElementsAre(0, 1, 3));
  EXPECT_EQ(without->processes[1].ports.size(), 4);

  const auto again = next_edition(*without, 1, first().edition.text, {});
  EXPECT_EQ(again->source_ids.at("cam2"), 3);
  EXPECT_TRUE(follows(again->edition.digests, first().edition));
  EXPECT_FALSE(follows(again->edition.digests, edited(first(), growth())->edition));
}

TEST(Edition, AnythingButALabelReplacesAThing) {
  const auto next = edited(
      first(),
      {{"cam{1..3}\" }", R"(cam1", label = "Wide" }, { name = "cam2" }, { name = "cam3", lag = "1ms" })"},
       {"plane = \"blue\"", "plane = \"blue\", capacity = \"1Gbit/s\""}});
  EXPECT_EQ(summary(first(), *next), "relabel source cam1, replace link hub to out, replace source cam3");
}

TEST(Edition, CommentsAndSpacingMakeNoOtherFile) {
  const auto digest = [](const std::string& text) { return parse_plant(text).edition.digests; };
  EXPECT_EQ(digest("\xEF\xBB\xBF# a note\r\n" + std::string(kFile) + "\r\n"), first().edition.digests);
  EXPECT_NE(digest("house_rate = 25" + std::string(kFile)), digest("house_rate = 50" + std::string(kFile)));
}

TEST(Edition, SaysWhatNeedsARestart) {
  const std::pair<Edits, const char*> cases[] = {
      {{{"  registry", "house_rate = 60\nregistry"}}, "`house_rate`"},
      {{{"  registry", "tick = \"0.1ms\"\nregistry"}}, "`tick`"},
      {{{"  registry", "allowed_origins = [\"https://a.example\"]\nregistry"}}, "`allowed_origins`"},
      {{{"\"reg\"", "\"{reg,reg2,reg3}\""}}, "replicas"},
      {{{"\"hub\" }]", R"("hub", address = "127.0.0.2" }])"}}, "the address of \"hub\""}};
  for (const auto& [edits, cause] : cases)
    EXPECT_THAT(needs_restart(first(), *edited(first(), edits)), ElementsAre(HasSubstr(cause)));
}

TEST(Edition, ReadsNoFileThatDidNotComeWithIt) {
  const std::string sdp = "audio = { sdp = \"" FABRIC_SOURCE_DIR "/tests/fuzz/seeds/sdp/three.sdp\" }";
  EXPECT_THAT(
      [&] {
        edited(first(), {{"audio = true", sdp}});
      },
      testing::ThrowsMessage<PlantError>(HasSubstr("did not come with the plant file")));
}

TEST(Edition, ADamagedRecordIsRefusedOrStillMakesAPlant) {
  const std::string record = edited(*edited(first(), growth()), {{"mon{0..3}", "mon{0,2}"}})->edition.record;
  std::size_t refused = 0;
  const std::size_t ids_from = record.rfind("cam1");
  for (std::size_t at = ids_from; at < record.size(); ++at) {
    for (const char flip : {'\x01', '\x04', '\x40'}) {
      std::string damaged = record;
      damaged[at] = static_cast<char>(damaged[at] ^ flip);
      try {
        EXPECT_EQ(read_record(damaged, 7)->source_ids.size(), 4);
      } catch (const PlantError&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, record.size() - ids_from);
}

}  // namespace
}  // namespace fabric
