// The whole plant's status in one compact reply, with the age of the evidence behind it.
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <charconv>
#include <set>

#include "control/timing.h"
#include "registry/evidence/contents.h"
#include "routing/service.h"
#include "web/api/json_text.h"
#include "web/api/words.h"
#include "web/console/endpoints.h"
#include "web/console/row_versions.h"
#include "web/console/timing.h"

namespace fabric::console {
namespace {

using api::JsonText;

using SharedText = std::shared_ptr<const std::string>;

constexpr std::size_t kMostBodies = 64;  // pages that keep up are only a few versions apart

web::Response sharing(SharedText body) {
  return {.headers = {{"cache-control", "no-store"}}, .shared_body = std::move(body)};
}

// Written for the first page of each rank that asks.
class Catalog {
 public:
  explicit Catalog(const Site& site) : site_(site) {}

  SharedText for_rank(const std::string& rank) {
    const std::lock_guard lock(mutex_);
    SharedText& body = bodies_[rank];
    if (body) return body;
    JsonText json;
    json.open('{').key("tag").plain(tag()).key("rank").text(rank);
    return body = std::make_shared<const std::string>(json.key("plant").raw(text_).close('}').take());
  }

  const std::string& tag() {
    std::call_once(once_, [this] {
      text_ = write_catalog(site_);
      tag_ = std::to_string(std::hash<std::string>{}(text_));
    });
    return tag_;
  }

 private:
  const Site& site_;
  std::once_flag once_;
  std::string text_;
  std::string tag_;
  std::mutex mutex_;
  std::map<std::string, SharedText> bodies_;
};

// Thousands of rows share a few texts, so rows refer to them by number.
class Texts {
 public:
  std::int64_t number(std::string_view text) {
    const auto found = std::ranges::find(texts_, text);
    if (found != texts_.end()) return found - texts_.begin();
    texts_.push_back(text);
    return std::ssize(texts_) - 1;
  }

  const std::vector<std::string_view>& all() const { return texts_; }

 private:
  std::vector<std::string_view> texts_;
};

void write_flows(JsonText& json, std::span<const FlowId> flows) {
  json.open('[');
  for (const FlowId flow : flows) json.number(flow == kNoFlow ? -1 : std::int64_t{flow});
  json.close(']');
}

// [status, alignment, protection, reason, alarm, wanted, active unless it is the same and last, within_us if
// bounded]
void write_row(JsonText& json, const DestinationStatus& row, Texts& texts) {
  json.open('[');
  for (const std::string_view text :
       {api::word(row.status), api::word(row.alignment), api::word(row.protection), row.reason, row.alarm}) {
    json.number(texts.number(text));
  }
  write_flows(json, row.wanted);
  const bool bounded = row.alignment == Alignment::bounded;
  if (bounded || !std::ranges::equal(row.wanted, row.active)) write_flows(json, row.active);
  if (bounded) json.number(row.within_us);
  json.close(']');
}

void write_processes(JsonText& json, const Plant& plant, const StatusSnapshot& status) {
  json.key("leader").open('[');
  for (const ProcessId id : plant.replicas) {
    if (status.process(id).leader) json.number(id);
  }
  // The frame that a report speaks of may itself be old.
  json.close(']').key("ages_ms").open('[');
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    json.number((std::min<Nanos>(status.age(id), 24h) + timing::kFrameAge) / 1ms + 1);
  }
  json.close(']');
}

void write_third_parties(JsonText& json, const StatusSnapshot& status) {
  json.key("third_parties").open('[');
  for (const ThirdParty& row : status.third_parties()) {
    json.open('{').key("name").text(row.name).key("wanted").text(row.wanted).key("active").text(row.active);
    json.key("alarm").text(row.alarm).key("failed").flag(row.failed).close('}');
  }
  json.close(']');
}

// By source, for those that are watched: the peak of its loudest channel in dBFS, and any alarm.
void write_contents(JsonText& json, const Plant& plant, const StatusSnapshot& status) {
  std::map<SourceId, int> peaks;
  std::set<SourceId> alarmed;
  for (const registry::LatestReport& said : status.contents().latest) {
    if (!said.contents) continue;
    for (const pb::Content& content : *said.contents) {
      if (content.flow() >= plant.flows.size()) continue;
      const SourceId source = plant.flow_sources[content.flow()];
      if (content_fault(status, content.flow()) != ContentFault::none) alarmed.insert(source);
      for (const unsigned char down : sound_levels(status, content.flow())) {
        int& peak = peaks.try_emplace(source, -down).first->second;
        peak = std::max(peak, -down);
      }
    }
  }
  json.key("peaks").open('{');
  for (const auto& [id, peak] : peaks) json.key(std::to_string(id)).number(peak);
  json.close('}').key("content_alarms").open('{');
  for (const SourceId id : alarmed)
    json.key(std::to_string(id)).text(content_alarm(status, plant.sources[id].flows));
  json.close('}');
}

// The first texts are the sources' words, in every reply, since a page may keep `sources` from an earlier
// one.
void write_rows(JsonText& json, const Plant& plant, const StatusSnapshot& status, const RowVersions& rows,
                RowVersions::Version since, Texts& texts) {
  for (const std::string_view word : api::kPresenceWords) texts.number(word);
  if (rows.sources_changed(since)) {
    json.key("sources").open('[');
    for (SourceId id = 0; id < plant.sources.size(); ++id)
      json.number(texts.number(api::word(status.source(id))));
    json.close(']');
  }
  const std::vector<DestinationId> ids = rows.destinations_changed(since);
  if (since != 0) {
    json.key("ids").open('[');
    for (const DestinationId id : ids) json.number(id);
    json.close(']');
  }
  json.key("destinations").open('[');
  std::map<DestinationId, std::uint32_t> lost_frames;
  std::map<DestinationId, ProcessId> lost_twins;
  for (const DestinationId id : ids) {
    const DestinationStatus row = status.destination(id);
    write_row(json, row, texts);
    if (row.lost_frames > 0) lost_frames[id] = row.lost_frames;
    if (row.lost_twin) lost_twins[id] = *row.lost_twin;
  }
  json.close(']').key("lost_frames").open('{');
  for (const auto& [id, frames] : lost_frames) json.key(std::to_string(id)).number(frames);
  json.close('}').key("lost_twins").open('{');
  for (const auto& [id, lost] : lost_twins)
    json.key(std::to_string(id))
        .open('[')
        .number(lost)
        .number(plant.destinations[id].other_than(lost))
        .close(']');
  json.close('}');
}

void write_state(JsonText& json, const Site& site, const StatusSnapshot& status, const RowVersions& rows,
                 RowVersions::Version since) {
  json.key("replica").number(site.self);
  json.key("confirmed").flag(status.confirmed()).key("revision").number(status.revision());
  json.key("time").plain(api::time_text(status.time()));
  write_processes(json, site.plant, status);
  write_third_parties(json, status);
  write_contents(json, site.plant, status);
  Texts texts;
  write_rows(json, site.plant, status, rows, since, texts);
  json.key("tally").open('{');
  for (const auto& [id, lamps] : *status.contents().lamps)
    json.key(std::to_string(id)).plain(api::word(lamps.together()));
  json.close('}').key("tally_remembered").open('{');
  for (const auto& [id, lamps] : *status.contents().lamps) {
    if (lamps.remembered) json.key(std::to_string(id)).flag(true);
  }
  json.close('}').key("overbooked").open('[');
  for (const OverbookedLink& link : *status.contents().overbooked) json.text(link.alarm);
  json.close(']').key("texts").open('[');
  for (const std::string_view text : texts.all()) json.text(text);
  json.close(']');
}

// Pages that ask together share one status, which is read after the last of them asked. So every age still
// counts from a page's own request.
class StateFeed {
 public:
  explicit StateFeed(const Site& site) : catalog(site), site_(site) {}

  // On the web thread. A reply keeps its site, and so this, alive.
  void ask(const std::string& since, const web::Reply& reply) {
    if (const auto pages = waiting_.lock()) return pages->push_back({version_in(since), reply});
    const auto pages = std::make_shared<Pages>(Pages{{version_in(since), reply}});
    waiting_ = pages;
    const Nanos pause = std::min<Nanos>(timing::kPausePerDestination * site_.plant.destinations.size(),
                                        timing::kLongestStatusPause);
    const auto timer = std::make_shared<boost::asio::steady_timer>(site_.context, last_read_ + pause);
    timer->async_wait([this, timer, pages](boost::system::error_code) { read(std::move(*pages)); });
  }

  Catalog catalog;

 private:
  using Version = RowVersions::Version;
  using Status = std::shared_ptr<const StatusSnapshot>;
  struct Page {
    Version since = 0;
    web::Reply reply;
  };
  using Pages = std::vector<Page>;

  Version version_in(const std::string& text) const {
    Version version = 0;
    if (text.starts_with(run_))
      std::from_chars(text.data() + run_.size(), text.data() + text.size(), version);
    return version;
  }

  void read(Pages pages) {
    waiting_.reset();
    last_read_ = std::chrono::steady_clock::now();
    routing::Service(site_.io, *site_.registry)
        .read_status([this, pages = std::move(pages)](const Status& status) {
          const std::uint64_t number = ++statuses_read_;
          for (const auto& [since, reply] : pages)
            reply(std::bind_front(&StateFeed::answer, this, since, status, number));
        });
  }

  web::Response answer(Version since, const Status& status, std::uint64_t number) {
    const std::string& tag = catalog.tag();
    const std::lock_guard lock(mutex_);
    if (number > status_number_) {
      status_number_ = number;
      status_ = status;
      rows_.note(site_.plant, *status);
      bodies_.clear();
    }
    if (!rows_.knows_changes(since)) since = 0;
    if (bodies_.size() > kMostBodies) bodies_.clear();
    SharedText& body = bodies_[since];
    if (body) return sharing(body);
    JsonText json;
    json.open('{').key("catalog").plain(tag).key("version").plain(run_ + std::to_string(rows_.latest()));
    write_state(json, site_, *status_, rows_, since);
    return sharing(body = std::make_shared<const std::string>(json.close('}').take()));
  }

  const Site& site_;
  const std::string run_ = routing::fresh_id("run") + '-';  // so that no other's version is taken for its own

  std::weak_ptr<Pages> waiting_;                     // the web thread's
  std::chrono::steady_clock::time_point last_read_;  // likewise
  std::uint64_t statuses_read_ = 0;                  // the machine's

  std::mutex mutex_;  // only the threads that build queries take it
  std::uint64_t status_number_ = 0;
  Status status_;
  RowVersions rows_;
  std::map<Version, SharedText> bodies_;  // for the latest version, by the one that a page has
};

}  // namespace

void add_state(api::Router& router, const Site& site) {
  const auto feed = std::make_shared<StateFeed>(site);
  router.add({"GET", "/console/catalog"}, [feed](const api::Call& call, const web::Reply& reply) {
    reply([feed, rank = call.request.rank] { return sharing(feed->catalog.for_rank(rank)); });
  });
  router.add({"GET", "/console/state", {"since"}}, [feed](const api::Call& call, const web::Reply& reply) {
    feed->ask(call.find("since").value_or(""), reply);
  });
}

}  // namespace fabric::console
