#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "plant/names.h"
#include "plant/text.h"
#include "plant/timing.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

using testing::HasSubstr;

template <class Load>
auto fails_with(const Load& load, const std::string& message) {
  EXPECT_THAT(load, testing::ThrowsMessage<PlantError>(HasSubstr(message)));
}

TEST(PlantFile, MistakesGiveFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"house_rate = ", "test.toml:7: "},
      {"\nhuose_rate = 50", R"(test.toml:8: unknown key "huose_rate" (did you mean "house_rate"?))"},
      {"house_rate = 29.9", R"(7: house_rate: "29.9" is not a frame rate)"},
      {"allow_faults = 1", "7: allow_faults: expected true or false"},
      {"[link]\na = 'r1'", "7: link: expected entries written as [[link]]"},
      {"[[link]]\na = 'r1'", "7: b: this key is required"},
      {"[[link]]\na = 'r1'\nb = 'otu'", R"(9: b: unknown process "otu" (did you mean "out"?))"},
      {"link = [{a = 'r1', b = 'r1'}]", R"(joins "r1" to itself)"},
      {"link = [{a = 'r1', b = 'r2', delay = 5}]", R"(delay: "5" is not a time such as)"},
      {"link = [{a = 'r1', b = 'r2', delay = '-1ms'}]", "-1ms is not from 0 ms to 1000 ms"},
      {"link = [{a = 'r1', b = 'r2', loss = nan}]", "is not a number"},
      {"link = [{a = 'r1', b = 'r2', plane = 'green'}]", "is not one of both, red, blue"},
      {"link = [{a = 'r1', b = 'r2', capacity = '10GB'}]", "is not a rate such as"},
      {"link = [{a = 'r1', b = 'r2', a_to_b.delay = '1ms'}]", "differ by 1 ms, more than it declares"},
      {"link = [{a = 'r1', b = 'r{2,3}', count = 33}]", R"("r1" would have more than 64 links)"},
      {"link = [{a = 'r{n}', b = 'in'}]", "{n} is not a range, a choice or a list in `each`"},
      {"lists.venue = 'r1'\nlink = [{each = 'venu'}]", R"(8: unknown list "venu" (did you mean "venue"?))"},
      {"source = [{name = 'a'}, {name = 'a'}]", R"("a" is used twice)"},
      {"source = [{name = 'a{1..999999999}'}]", "more than 524288 names"},
      {"source = [{name = '" + std::string(600, 'a') + "{1..500000}'}]", "more than 64 MiB of names"},
      {"source = [{name = '{1..500000}" + std::string(600, 'a') + "'}]", "more than 64 MiB of names"},
      {"source = [{name = '{" + std::string(600, '0') + "1..500000}'}]", "more than 64 MiB of names"},
      {"lists = {a = '" + std::string(6000, 'a') + "', b = '{1..20000}'}\nsource = [{each = ['a', 'b']}]",
       "more than 64 MiB of names"},
      {"source = [{name = 'a', node = 'r1'}]", R"("r1" is not a node)"},
      {"source = [{name = 'a', video = 'smal'}]", R"(unknown format "smal" (did you mean "small"?))"},
      {"source = [{name = 'a', video.width = 33}]", "needs an even width"},
      {"source = [{name = 'a', audio17 = true}]", R"(unknown key "audio17")"},
      {"source = [{name = 'a', video = false, audio = false}]", "no video, audio or data"},
      {"source = [{name = 'a', audio.channels = 16}]", "packets of 1568 bytes, and the limit is 1452"},
      {"source = [{name = 'a', video.width = 320}]", "packets_per_frame: 320x18p50 8-bit would need packets"},
      {"link = [{a = 'r1', b = 'r2', mtu = 600}]\nsource = [{name = 'a', audio.channels = 8}]",
       "the smallest link mtu leaves 552"},
      {"source = [{name = 'a', video.input = 5004, audio.input = 5005}]", "port 5005 is used twice"},
      {"source = [{name = 'a', video.input = '239.1.1:5004'}]", "is not an IPv4 address"},
      {"source = [{name = 'a', spare = true, video.input = 5004}]", "given its address later"},
      {"source = [{name = 'a', locked_within = '1us'}]", "for foreign streams only"},
      {"nmos_registries = ['registry.local']", "is not an address such as"},
      {"nmos_registries = ['http://10.1.0.5 :8010']", "is not an address such as"},
      {"source = [{name = 'a', video.sdp = 'absent.sdp'}]", "7: sdp: absent.sdp: No such file"},
      {"source = [{name = 'a', rate = 25}]\ndestination = [{name = 'b', route = 'a'}]",
       R"(8: route: "a" sends 32x18p25 8-bit, but "b" takes 32x18p50 8-bit)"},
  };
  for (const auto& row : cases) fails_with([&] { small_plant(row.first); }, row.second);
  fails_with([] { parse_plant("registry = [{name = '{a,b}'}]"); }, "one, three or five replicas, not 2");
  fails_with([] { parse_plant("registry = [{name = '../a'}]"); }, "names a folder");
  fails_with([] { load_plant(FABRIC_SOURCE_DIR); }, "Is a directory");
}

TEST(PlantFile, TakesAByteOrderMarkAndWindowsLineEnds) {
  EXPECT_EQ(parse_plant("\xEF\xBB\xBFname = 'a'\r\n[[registry]]\r\nname = 'r'\r\n").name, "a");
}

TEST(PlantFile, LevelsBuildOnDefaults) {
  const Plant plant = small_plant(R"(
source = [{ name = "a", rate = 59.94, lag = "1ms", audio = { node = "in2", lag = "3ms" }, audio2 = { encoding = "L24", packet_time = "125us" } },
          { name = "b", video = false }]
destination = [{ name = "d{08..11}", node = "{out,out2}", rate = "60000/1001", route = { source = "a", audio = "b" } }])");
  ASSERT_EQ(plant.flows.size(), 4);
  EXPECT_EQ(plant.flows[0].format.rate, (Rate{60'000, 1001}));
  EXPECT_EQ(plant.flows[0].lag, 1ms);
  EXPECT_EQ(plant.flows[1].lag, 3ms);
  EXPECT_EQ(plant.flows[1].format.channels, 1);
  EXPECT_EQ(plant.processes[plant.flows[1].node].name, "in2");
  EXPECT_EQ(plant.flows[2].format.samples_per_packet, 6);
  EXPECT_EQ(plant.flows[2].format.instant_bytes(), 6);
  EXPECT_EQ(plant.destinations[1].name, "d09");
  EXPECT_EQ(plant.processes[plant.destinations[2].node].name, "out2");
  EXPECT_EQ(plant.destinations[3].first_route, (Route{0, 3}));
}

TEST(PlantFile, AnInputMayBeGivenAsAnSdpFile) {
  const std::string file = testing::TempDir() + "fabric-input-" + std::to_string(getpid()) + ".sdp";
  std::ofstream(file) << "v=0\nc=IN IP4 127.0.0.1\nm=audio 5006 RTP/AVP 101\na=rtpmap:101 L24/48000/2\n"
                         "m=video 5004 RTP/AVP 99\na=rtpmap:99 raw/90000\n"
                         "a=fmtp:99 sampling=YCbCr-4:2:2; width=64; height=36; depth=10; exactframerate=50\n";
  const std::string source = "source = [{ name = 'a', video.sdp = '" + file + "', audio.sdp = '" + file + "'";
  const Plant plant = small_plant(source + ", audio.input = 6000 }]");
  EXPECT_EQ(plant.flows[0].format.max_frame_bytes(), 5760);
  EXPECT_EQ(live_transit(plant, 0, {}), hop_time(plant));  // its buffer takes nothing from a link offset
  EXPECT_EQ(plant.flows[0].input.value_or(EdgeAddress{}).port, 5004);
  EXPECT_EQ(plant.flows[1].input.value_or(EdgeAddress{}).port, 6000);
  EXPECT_EQ(plant.flows[1].input.value_or(EdgeAddress{}).payload_type, 101);
  fails_with([&] { small_plant(source + ", rate = 25 }]"); },
             "it has 50 frames/s, but the source's rate is 25");
  std::filesystem::remove(file);
}

TEST(PlantFile, AnSdpsSecondLegKeepsItsOwnPayloadTypeAndOffset) {
  const std::string file = testing::TempDir() + "fabric-legs-" + std::to_string(getpid()) + ".sdp";
  std::ofstream(file) << "v=0\nc=IN IP4 127.0.0.1\na=group:DUP a b\n"
                         "m=audio 5004 RTP/AVP 101\na=rtpmap:101 L24/48000/2\na=mid:a\n"
                         "m=audio 5006 RTP/AVP 102\na=rtpmap:102 L24/48000/2\na=mid:b\na=mediaclk:direct=7\n";
  const std::string source = "source = [{ name = 'a', audio.sdp = '" + file + "'";
  for (const char* input : {"", ", audio.input = ['127.0.0.1:6000', '127.0.0.1:6002']"}) {
    const EdgeAddress leg =
        small_plant(source + input + " }]").flows.back().second_input.value_or(EdgeAddress{});
    EXPECT_EQ(leg.payload_type, 102);
    EXPECT_EQ(leg.epoch_timestamp, 7);
  }
  EXPECT_FALSE(small_plant(source + ", audio.input = 6000 }]").flows.back().second_input);
  std::filesystem::remove(file);
}

TEST(PlantFile, TheTickIsPartOfAHouseFrameWhateverTheLinkOffsets) {
  const std::string tight =
      "source = [{ name = 'a' }]\ndestination = [{ name = 'tight', link_offset = '5ms' }]";
  EXPECT_EQ(small_plant(tight).tick, 10ms);
  EXPECT_EQ(small_plant("tick = '250us'").tick, 250us);
}

TEST(Timing, BitRatesCountALabelForEachPacketAndTheDatagramsHeaders) {
  const Plant plant = small_plant("source = [{ name = 'a' }]");
  EXPECT_EQ(trunk_bit_rate(plant.flows[0].format), scale_ceil(8 * 300 * (20 + 192), 1500, 1500 - 29));
  EXPECT_EQ(trunk_bit_rate(plant.flows[1].format), scale_ceil(8 * 1000 * (20 + 96), 1500, 1500 - 29));
}

TEST(Load, ReadsAFileThatNotepadSavedAsAnsi) {
  const std::filesystem::path file = testing::TempDir() + std::to_string(getpid()) + "-ansi.toml";
  std::ofstream(file) << "name = 'R\351gie'\nregistry = [{ name = 'reg' }]\n";
  EXPECT_EQ(load_plant(file).name, "Régie");
  std::filesystem::remove(file);
}

TEST(Load, RefusesAFileThatIsOnlyPartlyUtf8) {
  const std::filesystem::path file = testing::TempDir() + std::to_string(getpid()) + "-mixed.toml";
  std::ofstream(file) << "name = 'Régie'\nregistry = [{ name = 'reg' }]\n# v\351rifi\351\n";
  EXPECT_THROW(load_plant(file), PlantError);
  std::filesystem::remove(file);
}

TEST(Load, ReadsWindows1252WhosePunctuationSpellsUtf8ByChance) {
  const std::filesystem::path file = testing::TempDir() + std::to_string(getpid()) + "-quoted.toml";
  std::ofstream(file)
      << "name = '\204Gro\337\223'\nregistry = [{ name = 'reg' }]\n# \253\240t\351l\351\240\273\n"
      << "# \253\240l'invit\351\240\273";
  EXPECT_EQ(load_plant(file).name, "„Groß“");
  std::ofstream(file) << "registry = [{ name = 'reg' }]\nname = 'Régie' # v\351rifi\351";
  EXPECT_THROW(load_plant(file), PlantError);
  std::filesystem::remove(file);
}

TEST(Load, AnSdpFileIsTheSameHoweverItWasSaved) {
  const std::string stem = testing::TempDir() + std::to_string(getpid()) + "-saved";
  std::ofstream(stem + ".toml") << "registry = [{ name = 'reg' }]\nnode = [{ name = 'in' }]\n"
                                << "source = [{ name = 'a', node = 'in', audio.sdp = '" << stem << ".sdp' }]";
  const auto edition_with = [&](const std::string& start, const std::string& name, const std::string& end) {
    std::ofstream(stem + ".sdp") << start << "v=0" << end << "s=" << name << end << "c=IN IP4 127.0.0.1"
                                 << end << "m=audio 5006 RTP/AVP 97" << end << "a=rtpmap:97 L24/48000/2"
                                 << end;
    return load_plant(stem + ".toml").edition;
  };
  const Edition plain = edition_with("", "Régie", "\n");
  EXPECT_EQ(plain.verbatim_digest, plain.digests.at(0));
  EXPECT_EQ(edition_with("", "Régie", "\r\n").digests, plain.digests);
  EXPECT_EQ(edition_with("\xEF\xBB\xBF", "Régie", " \r\n").digests, plain.digests);
  EXPECT_EQ(edition_with("", "R\351gie", "\n").text.files, plain.text.files);
  PlantText as_stored = plain.text;  // by 0.5.0, which decoded none
  std::string& sdp = as_stored.files.begin()->second;
  sdp.replace(sdp.find("é"), 2, "\351");
  EXPECT_EQ(edition_with("", "R\351gie", "\n").verbatim_digest,
            parse_plant(as_stored, 0, {}).edition.verbatim_digest);
  EXPECT_NE(edition_with("", "Studio", "\n").digests, plain.digests);
  for (const char* ending : {".toml", ".sdp"}) std::filesystem::remove(stem + ending);
}

TEST(Load, ReadsOneWholeFileWhileAnotherIsPutInItsPlace) {
  const std::string file = testing::TempDir() + std::to_string(getpid()) + "-replaced";
  const std::array texts{std::string(100, 'a'), std::string(50'000, 'b')};
  std::ofstream(file) << texts[0];
  std::jthread writer([&](const std::stop_token& stop) {
    for (std::size_t i = 0; !stop.stop_requested(); ++i) {
      std::ofstream(file + ".new") << texts[i % 2];
      std::filesystem::rename(file + ".new", file);
    }
  });
  for (int i = 0; i < 20'000; ++i) ASSERT_THAT(texts, testing::Contains(read_text_file(file)));
  writer = {};
  std::filesystem::remove(file);
}

TEST(Names, FoldAlikeInAnyCaseAndHoweverAccentsAreStored) {
  EXPECT_EQ(fold_name("BU\u0308RO"), fold_name("b\u00FCro"));
  EXPECT_NE(fold_name("buro"), fold_name("b\u00FCro"));
  EXPECT_EQ(fold_name("\xFF"), "\xFF");
  EXPECT_EQ(fold_name(""), "");
}

TEST(Names, SuggestsOnlyWhatIsNear) {
  const std::vector<std::string> names{"cam1", "cam12", "replay"};
  EXPECT_EQ(nearest_name("CAM12", names), "cam12");
  EXPECT_EQ(nearest_name("relpay", names), "replay");
  EXPECT_EQ(nearest_name("graphics", names), "");
  EXPECT_THAT(unknown_name("source", "Bu\u0308ro", std::vector<std::string>{"B\u00FCro"}),
              testing::HasSubstr("accents as separate characters"));
  EXPECT_EQ(nearest_name(std::string(5000, 'x'), names), "");
}

}  // namespace
}  // namespace fabric
