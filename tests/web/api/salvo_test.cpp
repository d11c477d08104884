#include <gmock/gmock.h>

#include "plant/names.h"
#include "routing/requests.h"
#include "tests/web/api/studio.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/api/salvo_json.h"

namespace fabric::api {
namespace {

using test::studio;
using testing::HasSubstr;
using testing::ThrowsMessage;

const Names& names() {
  static const Names names(studio());
  return names;
}

std::string salvo_of(const std::string& routes) { return R"({"id": "a", "routes": [)" + routes + "]}"; }

// The refusal, or what each level gets.
std::string resolve(const std::string& route) {
  const RouteRequest request = read_salvo(salvo_of(route), names()).routes.at(0);
  std::string text = request.refusal;
  for (const FlowId id : request.refusal.empty() ? request.flows : Route{}) {
    if (!text.empty()) text += ' ';
    if (id == kKeepFlow || id == kNoFlow) {
      text += id == kKeepFlow ? "keep" : "none";
    } else {
      text += studio().source_of(id).name + ':' + studio().flows[id].level;
    }
  }
  return text;
}

TEST(ReadSalvo, ResolvesNames) {
  const std::pair<std::string, std::string> cases[] = {
      {R"({"destination": "mon1", "source": "cam2"})", "cam2:video cam2:audio cam2:data"},
      {R"({"destination": "MON1", "source": "Cam2"})", "cam2:video cam2:audio cam2:data"},
      {R"({"destination": "mon1", "audio": "cam3"})", "keep cam3:audio keep"},
      {R"({"audio": "mic", "source": "cam2", "destination": "mon1"})", "cam2:video mic:audio cam2:data"},
      {R"({"destination": "mon1", "source": "mic"})", "keep mic:audio keep"},
      {R"({"destination": "mon1", "source": "mic", "video": null})", "none mic:audio keep"},
      {R"({"destination": "desk", "source": "mic"})", "mic:audio keep"},
      {R"({"destination": "mon1", "source": null})", "none none none"},
      {R"({"destination": "mon1", "data": null})", "keep keep none"},
      {R"({"destination": "desk", "source": "stereo"})", "stereo:audio stereo:audio2"},
      {R"({"destination": "desk", "audio2": "mic", "video": null})", "keep mic:audio"},
      {R"({"destination": "desk", "audio": "stereo:audio2"})", "stereo:audio2 keep"},
      {R"({"destination": "wall", "source": "TWIN"})", "TWIN:video"}};
  for (const auto& [route, flows] : cases) EXPECT_EQ(resolve(route), flows) << route;
}

TEST(ReadSalvo, DropsNoPartOfARequest) {
  const std::pair<std::string, std::string> cases[] = {
      {salvo_of("{\"destination\": \"mon1\", \"source\": \"cam2\",\n \"destination\": \"mon2\"}"),
       R"("destination" is given twice in one object, again at line 2, column 2)"},
      {salvo_of(R"({"destination": "mon1", "source": "cam2", "\u0073ource": "cam3"})"),
       R"("source" is given twice)"},
      {R"({"dry_run": true, "routes": [{"a": {}}], "dry_run": false})", R"("dry_run" is given twice)"},
      {R"({"id": "a", "dry_run": null})", R"("dry_run" must be true or false)"},
      {R"({"id": "a", "timecode": null})", R"("timecode" must be a string)"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { read_salvo(each.first, names()); }, ThrowsMessage<BadRequest>(HasSubstr(each.second)));
  EXPECT_NO_THROW(parse_json(R"([{"a": "\"a\": {\\", "b": {"a": "}"}}, {"a": 1, "": 2}])"));
}

TEST(ReadSalvo, RefusesOneRouteWithItsCause) {
  const std::pair<std::string, std::string> cases[] = {
      {R"({"destination": "mno1", "source": "cam1"})",
       R"(unknown destination "mno1" (did you mean "mon1"?))"},
      {R"({"destination": "mon1", "source": "cma2"})", R"(unknown source "cma2" (did you mean "cam2"?))"},
      {R"({"destination": "mon1", "source": "cam1", "audio": "mik"})", R"(did you mean "mic")"},
      {R"({"destination": "wall", "source": "Twin"})", R"(unknown source "Twin")"},
      {R"({"destination": "mon1", "video": "mic"})", R"("mic" sends no video)"},
      {R"({"destination": "desk", "audio": "mic:audio2"})", R"("mic" sends no audio2)"},
      {R"({"destination": "wall", "audio": "mic"})", R"("wall" has no audio level)"},
      {R"({"destination": "wall", "source": "mic"})", "share no level"},
      {R"({"destination": "mon1"})", "names no source"}};
  for (const auto& [route, cause] : cases) EXPECT_THAT(resolve(route), HasSubstr(cause));
}

TEST(ReadSalvo, ReadsEveryOption) {
  const SalvoRequest request = read_salvo(
      "\xEF\xBB\xBF"
      R"({"id": "half time", "frame": 90000000001, "require": "all", "force": true, "dry_run": true,
          "routes": [{"destination": "nowhere", "source": "cam1"}, {"destination": "mon2", "source": "cam1"}]})",
      names());
  EXPECT_EQ(request.id, "half time");
  EXPECT_EQ(request.frame, FrameNumber{90'000'000'001});
  EXPECT_TRUE(request.require_all && request.force && request.dry_run);
  ASSERT_EQ(request.routes.size(), 2);
  EXPECT_EQ(request.routes[0].name, "nowhere");
  EXPECT_EQ(request.routes[1].refusal, "");
}

TEST(ReadSalvo, GivesAFreshIdToEachRequestThatHasNone) {
  const std::string body = R"({"routes": [{"destination": "mon1", "source": "cam1"}]})";
  const std::string id = read_salvo(body, names()).id;
  EXPECT_EQ(checked_id(id), id);
  EXPECT_NE(read_salvo(body, names()).id, id);
}

// Scripts pick an activation's id out of the history by this shape.
TEST(FreshId, IsItsKindAnd24HexDigits) {
  EXPECT_THAT(routing::fresh_id("nmos"), testing::MatchesRegex("nmos-[0-9a-f]{24}"));
}

TEST(ReadSalvo, RefusesAWholeRequestOfTheWrongShape) {
  const std::string good = R"({"destination": "mon1", "source": "cam1"})";
  const std::pair<std::string, std::string> cases[] = {
      {"", "there is nothing"},
      {"{\n  \"id\": oops}", "line 2, column 9"},
      {salvo_of(good) + " {}", "extra data"},
      {"{\"id\": \"\xFF\"}", "malformed JSON"},
      {std::string(100'000, '['), "nested more than 16"},
      {"[]", "must be an object, not an array"},
      {R"({"id": "", "routes": [)" + good + "]}", "1 to 128 bytes"},
      {R"({"id": "a"})", R"("routes" is missing)"},
      {R"({"id": 7})", R"("id" must be a string, not a number)"},
      {R"({"id": "a\nb"})", "control characters"},
      {R"({"id": ")" + std::string(129, 'x') + "\"}", "128 bytes"},
      {R"({"dryrun": true})", R"(did you mean "dry_run")"},
      {R"({"dry_run": "yes"})", "true or false, not a string"},
      {R"({"require": "every"})", R"("all" or "any")"},
      {R"({"frame": "12"})", "must be a number"},
      {R"({"frame": 1.5})", "whole number"},
      {R"({"frame": -1})", "whole number"},
      {R"({"frame": 9223372036854775807})", "whole number"},
      {R"({"routes": {}})", "must be an array"},
      {salvo_of(good + ", 3"), "routes[1]: a route must be an object"},
      {salvo_of(R"({"source": "cam1"})"), R"(routes[0]: "destination" is missing)"},
      {salvo_of(R"({"destination": null})"), "must be a string, not null"},
      {salvo_of(R"({"destination": "mon1", "vidoe": "cam1"})"), R"(did you mean "video")"},
      {salvo_of(R"({"destination": "mon1", "source": ["cam1"]})"), "not an array"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { read_salvo(entry.first, names()); },
                ThrowsMessage<BadRequest>(HasSubstr(entry.second)));
  }
}

TEST(Names, WritesAFlowSoThatItReadsBack) {
  const auto& flows = studio().sources[studio().source_ids.at("stereo")].flows;
  EXPECT_EQ(names().quoted_flow(flows[2], "audio2"), R"("stereo")");
  EXPECT_EQ(names().quoted_flow(flows[2], "audio"), R"("stereo:audio2")");
  EXPECT_EQ(names().quoted_flow(studio().sources[studio().source_ids.at("mic")].flows[0], "audio2"),
            R"("mic")");
}

TEST(Names, ALevelOfAnExactNameGoesBeforeAWholeNameInAnotherCase) {
  const Plant plant = parse_plant(R"(
    formats.mono = { channels = 1 }
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "io" }]
    link = [{ a = "{io,reg}", b = "hub" }]
    source = [{ name = "{A,a:audio2}", node = "io", audio = "mono", audio2 = "mono" }]
    destination = [{ name = "desk", node = "io", audio = "mono", link_offset = "40ms" }]
  )");
  const Names own(plant);
  const auto flow_of = [&](const std::string& name) {
    const std::string route = R"({"destination": "desk", "audio": ")" + name + "\"}";
    return read_salvo(salvo_of(route), own).routes.at(0).flows.at(0);
  };
  EXPECT_EQ(flow_of("A:audio2"), flow_on_level(plant, plant.source_ids.at("A"), "audio2"));
  for (const std::string name : {"a:audio2", "a:AUDIO2"})
    EXPECT_EQ(flow_of(name), flow_on_level(plant, plant.source_ids.at("a:audio2"), "audio"));
}

TEST(Names, SuggestsAsNearANameAsAFullSearchOfALargePlant) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  const NameIndex index("destination", plant.destination_ids);
  for (std::size_t id = 0; id < plant.destinations.size(); id += 701) {
    std::string name = plant.destinations[id].name;
    id % 2 == 0 ? std::swap(name[0], name[1]) : name.push_back('x');
    EXPECT_EQ(index.unknown(name, true), unknown_name("destination", name, plant.destination_ids));
  }
}

TEST(NameIndex, FindsANameHoweverEitherSideStoresItsAccents) {
  const NameIds ids{{"r\u00E9gie", 0}, {"Bu\u0308hne", 1}};
  const NameIndex index("destination", ids);
  EXPECT_EQ(index.find("re\u0301gie"), 0U);
  EXPECT_EQ(index.find("B\u00DCHNE"), 1U);
  EXPECT_EQ(index.find("regie"), std::nullopt);
}

TEST(WriteSalvo, GivesEveryRouteAResult) {
  const SalvoResult result{
      .id = "a\"b",
      .outcome = Outcome::accepted,
      .frame = {100},
      .time = PlantTime{2s + 5ns},
      .routes = {
          {.destination = studio().destination_ids.at("<b>\"odd\"</b>"), .frame = {104}, .rescheduled = true},
          {.name = "no\\where", .state = TakeState::rejected, .reason = "unknown"}}};
  const web::Response response = write_salvo(result, SalvoVerb::submit, names());
  EXPECT_EQ(response.status, 201);
  EXPECT_EQ(parse_json(response.body), parse_json(R"({
    "id": "a\"b", "outcome": "accepted", "frame": 100, "time": "2:5", "time_ns": 2000000005,
    "timecode": "23:59:25:00", "rejected": 1,
    "routes": [{"destination": "<b>\"odd\"</b>", "state": "accepted", "frame": 104, "renamed": true},
               {"destination": "no\\where", "state": "rejected", "frame": null, "reason": "unknown"}]})"));
}

TEST(WriteSalvo, ChoosesTheStatus) {
  const std::tuple<SalvoResult, SalvoVerb, int> cases[] = {
      {{.outcome = Outcome::accepted, .resent = true}, SalvoVerb::submit, 200},
      {{.outcome = Outcome::accepted, .dry_run = true}, SalvoVerb::submit, 200},
      {{.outcome = Outcome::rejected, .refusal = Refusal::too_late}, SalvoVerb::submit, 200},
      {{.outcome = Outcome::rejected, .refusal = Refusal::too_late}, SalvoVerb::cancel, 409},
      {{.outcome = Outcome::rejected, .refusal = Refusal::id_reused}, SalvoVerb::submit, 409},
      {{.outcome = Outcome::rejected, .refusal = Refusal::unavailable}, SalvoVerb::submit, 503},
      {{.outcome = Outcome::unknown}, SalvoVerb::submit, 504},
      {{.outcome = Outcome::not_found}, SalvoVerb::look_up, 404}};
  for (const auto& [result, verb, status] : cases)
    EXPECT_EQ(write_salvo(result, verb, names()).status, status);
}

}  // namespace
}  // namespace fabric::api
