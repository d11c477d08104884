#include "lab/drill/across_check.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "control/timeline.h"
#include "lab/judge/reading.h"
#include "lab/judge/verdict.h"

namespace fabric::lab {
namespace {

// Links, leaders and evidence take this long to come back, and a region that was silent to be heard.
constexpr Nanos kAftermath = 2500ms;
constexpr Nanos kLongestSalvo = 400ms;  // with no fault, from its sending or until its frame

class AcrossCheck {
 public:
  AcrossCheck(std::span<const Plant> regions, const AcrossRecord& record)
      : regions_(regions), record_(record) {}

  void check(const AcrossSalvo& salvo) {
    const auto is_look_up = [](const AcrossSalvo::Answer& each) { return each.method == "GET"; };
    const auto last = std::find_if(salvo.answers.rbegin(), salvo.answers.rend(), is_look_up);
    if (last == salvo.answers.rend() || (last->status != 200 && last->status != 404))
      return accuse(salvo, "P1", "unanswered", "it could not be looked up once the faults were over");
    check_answers(salvo, *last);
    check_parts(salvo, last->body);
    const bool is_accepted = reading::field(last->body, "outcome") == "accepted";
    ++counts_[is_accepted ? "accepted" : "rejected"];
    if (is_accepted) return check_routes(salvo, last->body);
    if (!salvo.cancel_after && !is_troubled(salvo, [](const Mishap&) { return true; }))
      accuse(salvo, "drill", "refused", "with no fault near: " + serialize(last->body));
  }

  boost::json::object report() {
    boost::json::object all{{"salvos", record_.salvos.size()}};
    for (const char* key : {"accepted", "rejected", "split", "left_out", "cancelled", "replaced"})
      all[key] = counts_[key];
    for (const char* key : {"any", "all", "any_far", "all_far", "troubled"}) {
      std::vector<double>& times = times_[key];
      std::ranges::sort(times);
      const auto at = [&](double share) {
        return times.empty()
                   ? 0
                   : times[static_cast<std::size_t>(std::ceil(share * static_cast<double>(times.size()))) -
                           1];
      };
      all[key] = {{"count", times.size()},
                  {"p50", std::llround(at(0.5))},
                  {"p99", std::llround(at(0.99))},
                  {"max", std::llround(at(1))}};
    }
    all["violations"] = violations_;
    return all;
  }

 private:
  void accuse(const AcrossSalvo& salvo, const char* promise, const char* kind, const std::string& what) {
    violations_.push_back(to_json(Violation{promise, kind, salvo.id, to_seconds(salvo.at), what}));
  }

  // Until its last sending was answered, or its frame if that is later.
  bool is_troubled(const AcrossSalvo& salvo, const std::function<bool(const Mishap&)>& matters) const {
    Nanos until = salvo.at + salvo.notice.value_or(0ns) + kLongestSalvo;
    for (const AcrossSalvo::Answer& answer : salvo.answers) {
      if (answer.method == "POST") until = std::max(until, answer.answered - record_.begin);
    }
    return std::ranges::any_of(record_.mishaps, [&](const Mishap& each) {
      return each.at < until && salvo.at < each.at + each.length + kAftermath && matters(each);
    });
  }

  // An id is decided once, whichever region is asked.
  void check_answers(const AcrossSalvo& salvo, const AcrossSalvo::Answer& last) {
    using reading::field;
    for (const AcrossSalvo::Answer& answer : salvo.answers) {
      if (answer.method == "PART") continue;
      const bool is_verdict = answer.status / 100 == 2 && answer.method != "DELETE";
      if (is_verdict && field(answer.body, "outcome") != field(last.body, "outcome"))
        accuse(salvo, "P1", "contradiction",
               fmt::format("{}, and later {}", serialize(answer.body), serialize(last.body)));
      if (!field(answer.body, "frame").is_null() && !field(last.body, "frame").is_null() &&
          field(answer.body, "frame") != field(last.body, "frame"))
        accuse(salvo, "P1", "contradiction", "two answers named different frames");
      if (answer.status == 404 && last.status != 404 &&
          answer.sent > record_.begin + salvo.at + kLongestSalvo &&
          std::ranges::none_of(salvo.answers, [&](const auto& each) {
            return each.method == "POST" && each.answered > answer.sent;
          }))
        accuse(salvo, "P1", "contradiction", "its id was called unknown, and it is on record");
      const auto is_stopped = [](const boost::json::value& route) {
        return field(route, "state") == "cancelled" || field(route, "state") == "rejected" ||
               field(route, "replaced") == true;
      };
      if (answer.method == "DELETE" && answer.status == 200 &&
          !std::ranges::all_of(reading::items(field(last.body, "routes")), is_stopped))
        accuse(salvo, "P2", "cancel_undone", "a cancel was granted, and yet " + serialize(last.body));
    }
  }

  // The regions' judges hold the outputs to the parts' records, so the whole must say what those do.
  void check_parts(const AcrossSalvo& salvo, const boost::json::value& whole) {
    const auto accepted_in = [](const boost::json::value& body) {
      return std::ranges::count_if(reading::items(reading::field(body, "routes")), [](const auto& route) {
        return reading::field(route, "state") == "accepted";
      });
    };
    std::ptrdiff_t in_parts = 0;
    for (const AcrossSalvo::Answer& answer : salvo.answers)
      in_parts += answer.method == "PART" ? accepted_in(answer.body) : 0;
    if (in_parts != accepted_in(whole))
      accuse(salvo, "P1", "contradiction",
             fmt::format("its regions have accepted {} routes: {}", in_parts, serialize(whole)));
  }

  // The home's loss of one replica excuses nothing elsewhere, and nor does any other region's.
  bool may_part(const AcrossSalvo& salvo, std::size_t region) const {
    const std::size_t home = salvo.routes.front().region;
    const bool needs_others = std::ranges::any_of(
        salvo.routes, [&](const auto& route) { return route.region == region && is_far(route); });
    return is_troubled(salvo, [&](const Mishap& each) {
      return each.kind == Mishap::Kind::stated || each.region == region ||
             (each.kind == Mishap::Kind::partition && (each.region == home || needs_others));
    });
  }

  bool is_far(const AcrossSalvo::Route& route) const {
    const Plant& plant = regions_[route.region];
    return plant.processes[plant.sources[route.source].node].remote;
  }

  // When it was first output, if it was on that frame.
  std::optional<TrueTime> shown_on(const AcrossSalvo::Route& route, std::int64_t frame) const {
    const Plant& plant = regions_[route.region];
    const Tape& tape = record_.tapes[route.region][route.destination];
    const FrameSpan* run = tape.known_from(frame);
    if (run == nullptr || run->frame > frame) return std::nullopt;
    const auto is_its = [&](FlowId flow) {
      return plant.has_flow(flow) && plant.flow_sources[flow] == route.source;
    };
    return std::ranges::any_of(tape.route(*run), is_its) ? std::optional(tape.due(frame)) : std::nullopt;
  }

  // A node that was still starting on the salvo's frame plays it from a later one, which the record must
  // give.
  bool started_on_it(const AcrossSalvo::Route& route, const boost::json::value& said,
                     std::int64_t frame) const {
    using namespace reading;
    return text(field(said, "reason")).starts_with("its node restarted and started on it") &&
           std::ranges::any_of(items(field(said, "levels")), [&](const boost::json::value& level) {
             const std::int64_t from = number(field(level, "frame")).value_or(0);
             return from > frame && shown_on(route, from);
           });
  }

  struct Fates {
    std::size_t on_time = 0;
    std::vector<std::size_t> late, refused, cancelled;  // by region
    TrueTime last;
  };

  Fates fates_of(const AcrossSalvo& salvo, const boost::json::value& body) {
    using namespace reading;
    Fates fates;
    const auto routes = items(field(body, "routes"));
    const PlantTime named{Nanos{number(field(body, "time_ns")).value_or(0)}};
    for (std::size_t i = 0; i < routes.size(); ++i) {
      const AcrossSalvo::Route& route = salvo.routes[i];
      const Destination& destination = regions_[route.region].destinations[route.destination];
      const std::string_view state = text(field(routes[i], "state"));
      const std::int64_t frame = number(field(routes[i], "frame")).value_or(0);
      if (text(field(routes[i], "destination")) != destination.name) {
        accuse(salvo, "P1", "contradiction", "its routes are not in the request's order");
      } else if (state != "accepted") {
        (state == "cancelled" ? fates.cancelled
         : state == "failed"  ? fates.late
                              : fates.refused)
            .push_back(route.region);
      } else if (field(routes[i], "replaced") == true) {
        ++counts_["replaced"];
      } else if (field(routes[i], "renamed") == true || started_on_it(route, routes[i], frame)) {
        fates.late.push_back(route.region);
      } else if (const auto shown = shown_on(route, frame);
                 !shown || frame != first_due(destination, named).value) {
        accuse(salvo, "P2", "split",
               fmt::format("{} did not show it on the salvo's frame: {}", destination.name,
                           serialize(routes[i])));
      } else {
        ++fates.on_time;
        fates.last = std::max(fates.last, *shown);
      }
    }
    return fates;
  }

  void check_routes(const AcrossSalvo& salvo, const boost::json::value& body) {
    if (reading::items(reading::field(body, "routes")).size() != salvo.routes.size())
      return accuse(salvo, "P1", "lost_change", "its record lacks routes: " + serialize(body));
    const Fates fates = fates_of(salvo, body);
    const auto excuse = [&](const std::vector<std::size_t>& regions, const char* count, const char* kind) {
      counts_[count] += regions.empty() ? 0 : 1;
      if (!std::ranges::all_of(regions, [&](std::size_t region) { return may_part(salvo, region); }))
        accuse(salvo, "P2", kind, "with no fault to account for it: " + serialize(body));
    };
    excuse(fates.late, "split", "split");
    excuse(fates.refused, "left_out", "refused");
    const bool has_cut = fates.on_time + fates.late.size() > 0;
    if (salvo.requires_all && has_cut && !fates.refused.empty())
      accuse(salvo, "P2", "partial", "all were required: " + serialize(body));
    const bool is_calm = !is_troubled(salvo, [](const Mishap&) { return true; });
    counts_["cancelled"] += fates.cancelled.empty() ? 0 : 1;
    if (!fates.cancelled.empty() && is_calm && (has_cut || !salvo.cancel_after))
      accuse(salvo, "P2", "split", "a cancel stopped only part of it: " + serialize(body));
    if (salvo.notice || salvo.cancel_after || fates.on_time == 0) return;
    const bool fetches = std::ranges::any_of(salvo.routes, [&](const auto& route) { return is_far(route); });
    times_[is_calm ? fmt::format("{}{}", salvo.requires_all ? "all" : "any", fetches ? "_far" : "")
                   : "troubled"]
        .push_back(std::ceil(to_seconds(fates.last - record_.begin - salvo.at) * 1e3));
  }

  std::span<const Plant> regions_;
  const AcrossRecord& record_;
  std::map<std::string, std::size_t> counts_;
  std::map<std::string, std::vector<double>> times_;
  boost::json::array violations_;
};

}  // namespace

boost::json::object check_across(std::span<const Plant> regions, const AcrossRecord& record) {
  AcrossCheck check(regions, record);
  for (const AcrossSalvo& salvo : record.salvos) check.check(salvo);
  return check.report();
}

}  // namespace fabric::lab
