// The as-run log: a line for each level of each take, outage and start, in the order of output.
#include "registry/as_run/query.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/words.h"
#include "web/http/query_queue.h"

namespace fabric::api {
namespace {

using as_run::Item;

constexpr std::size_t kMaxLines = 100'000;

// By Item::Kind.
constexpr std::pair<std::string_view, std::string_view> kActionsAndResults[] = {{},
                                                                                {"start", "started"},
                                                                                {"outage", "marked"},
                                                                                {"outage", "skipped"},
                                                                                {"outage", "clear"},
                                                                                {"outage", "unheard"},
                                                                                {"outage", "heard"},
                                                                                {"apply", "removed"},
                                                                                {"outage", "fallback"}};

// By Gap::Cause.
constexpr std::pair<std::string_view, std::string_view> kGapResultsAndReasons[] = {
    {"horizon", "the log is whole only from {1}, and may lack anything earlier"},
    {"missing",
     "lines may be missing from {0} until {1}: this replica was stopped, cut off or unable to write, and no "
     "other has supplied them"},
    {"missing", "lines may be missing from {0} until {1}: this replica cannot read them from its disk"}};

class AsRunLog {
 public:
  AsRunLog(const Call& call, std::shared_ptr<const Names> names)
      : names_(std::move(names)),
        name_(call.find("destination")),
        is_plain_(!call.find("all") && !call.find("since") && !call.find("until")),
        question_{.user = call.find("who"),
                  .since = read_instant(call, "since"),
                  .until = read_instant(call, "until"),
                  .limit = read_query_limit(call, 200, kMaxLines),
                  .only_takes = !read_query_flag(call, "all")} {
    if (question_.until && question_.until < question_.since)
      throw BadRequest(R"("until" is before "since")");
  }

  web::Response operator()(const as_run::View& view, const StatusSnapshot& status) {
    const bool is_known = !name_ || choose_destination(status);
    const as_run::Answer answer = as_run::answer(question_, view, status);
    // A name that the plant lacks may be a removed destination's.
    if (!is_known && answer.items.empty())
      return not_in_plant(NotInPlant(names_->destinations().unknown(*name_, true), 404), status);

    // The plain list of recent takes is as earlier releases gave it, and has only the header.
    std::span<const as_run::Gap> gaps = answer.gaps;
    if (is_plain_) gaps = {};
    json_.open('[');
    for (const Item& item : answer.items) {
      for (; !gaps.empty() && gaps.front().until > as_run::time_of(item); gaps = gaps.subspan(1))
        write_gap(gaps.front());
      for (const Item::Line& line : item.lines()) write_line(item, line, status.time());
    }
    for (const as_run::Gap& gap : gaps) write_gap(gap);
    if (answer.more_before && question_.until)
      write_note("more", *answer.more_before,
                 "the limit left out the lines before " + local_time(*answer.more_before))
          .close('}');

    web::Response response = finish(json_.close(']'), status);
    response.headers["fabric-horizon"] = time_text(answer.horizon);
    response.headers["fabric-gaps"] = std::to_string(answer.gaps.size());
    response.headers["fabric-more"] = answer.more_before ? "true" : "false";
    return response;
  }

 private:
  static std::optional<PlantTime> read_instant(const Call& call, const char* key) {
    const auto text = call.find(key);
    return text ? std::optional(PlantTime{Nanos{read_time_ns(key, *text)}}) : std::nullopt;
  }

  // Returns whether the plant has it, or a third party. Routes may name one of those in several ways.
  bool choose_destination(const StatusSnapshot& status) {
    const auto own = names_->destinations().find(*name_);
    if (!own) guests_ = status.third_parties();
    const ThirdParty* guest = find_third_party(guests_, *name_);
    question_.names = {*name_, own ? names_->plant().destinations[*own].name : *name_};
    if (guest != nullptr) question_.names.insert(question_.names.end(), {guest->name, guest->id});
    question_.is_destination = [this, guest](const std::string& name) {
      if (name == question_.names[0] || name == question_.names[1]) return true;
      if (guest == nullptr || names_->plant().destination_ids.contains(name)) return false;
      const auto [known, fresh] = means_guest_.try_emplace(name);
      if (fresh) known->second = find_third_party(guests_, name) == guest;
      return known->second;
    };
    return own || guest != nullptr;
  }

  void write_line(const Item& item, const Item::Line& line, PlantTime now) {
    auto [action, result] =
        kActionsAndResults[item.kind() < std::ssize(kActionsAndResults) ? item.kind() : 0];
    if (item.kind() == Item::TAKE) {
      const auto progress = static_cast<Progress>(line.progress());
      action = word(static_cast<Verb>(item.verb()));
      result =
          word(progress == Progress::relayed && as_run::time_of(item) > now ? Progress::waiting : progress);
    }
    json_.open('{').key("salvo").text(item.salvo()).key("who").text(item.who()).key("action").plain(action);
    json_.key("destination").text(item.destination());
    for (const auto& [key, name] :
         {std::pair{"level", &line.level()}, {"from", &line.from()}, {"to", &line.to()}})
      name->empty() ? json_.key(key).null() : json_.key(key).text(*name);
    const std::int64_t frame = item.frame() + line.frames_later();
    frame == 0 ? json_.key("frame").null() : json_.key("frame").number(frame);
    write_time(as_run::time_of(item) + Nanos{line.later()});
    json_.key("result").plain(result);
    if (!item.reason().empty() && !line.cancelled()) json_.key("reason").text(item.reason());
    json_.close('}');
  }

  // A line about the log itself, so that it is in every export.
  JsonText& write_note(std::string_view result, PlantTime time, std::string_view reason) {
    json_.open('{').key("salvo").plain("").key("who").plain("").key("action").plain("log");
    json_.key("destination").plain("");
    for (const char* key : {"level", "from", "to", "frame"}) json_.key(key).null();
    write_time(time);
    return json_.key("result").plain(result).key("reason").text(reason);
  }

  void write_gap(const as_run::Gap& gap) {
    const auto [result, reason] = kGapResultsAndReasons[static_cast<std::size_t>(gap.cause)];
    write_note(result, gap.until,
               fmt::format(fmt::runtime(reason), local_time(gap.from), local_time(gap.until)));
    if (gap.from != PlantTime{}) json_.key("since").plain(time_text(gap.from));
    json_.close('}');
  }

  std::string local_time(PlantTime time) const {
    const Plant& plant = names_->plant();
    const FrameNumber house = frame_at(time, plant.house_rate);
    return plant.time_zone.format("%F ", frame_start(house, plant.house_rate)) +
           timecode_text(plant.time_zone.time_of_day(house, plant.house_rate));
  }

  void write_time(PlantTime time) {
    json_.key("time").plain(time_text(time)).key("local_time").plain(local_time(time));
  }

  std::shared_ptr<const Names> names_;
  std::optional<std::string> name_;
  bool is_plain_;
  as_run::Question question_;
  std::vector<ThirdParty> guests_;
  std::unordered_map<std::string, bool> means_guest_;  // by the names that routes have given
  JsonText json_;
};

// On the log's own thread, since a question may read days of it and other replies must not wait.
void show_as_run(const http::QueryQueue& queue, const Front& front, const Call& call,
                 const web::Reply& reply) {
  const auto log = std::make_shared<AsRunLog>(call, front.names);
  front.with_status(
      [&registry = front.registry, queue, log, reply](const std::shared_ptr<const StatusSnapshot>& status) {
        const auto view = std::make_shared<const as_run::View>(registry.as_run_view());
        queue.add(
            view->reader, [=] { return (*log)(*view, *status); },
            [reply](web::Response answer) { reply(web::Ready{std::move(answer)}); });
      });
}

}  // namespace

void add_as_run_route(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/as-run", {"destination", "who", "since", "until", "all", "limit"}},
            std::bind_front(show_as_run, http::QueryQueue()));
}

}  // namespace fabric::api
