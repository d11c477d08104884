// The whole plant's status in one compact reply, with the age of the evidence behind it.
#include "control/timing.h"
#include "registry/core/registry.h"
#include "web/api/json_text.h"
#include "web/api/words.h"
#include "web/console/endpoints.h"

namespace fabric::console {
namespace {

using api::JsonText;

// Written for the first page that asks.
class Catalog {
 public:
  explicit Catalog(const Site& site) : site_(site) {}

  const std::string& text() {
    std::call_once(once_, [this] {
      text_ = write_catalog(site_);
      tag_ = std::to_string(std::hash<std::string>{}(text_));
    });
    return text_;
  }

  const std::string& tag() {
    text();
    return tag_;
  }

 private:
  const Site& site_;
  std::once_flag once_;
  std::string text_;
  std::string tag_;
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

// [status, alignment, protection, reason, alarm, wanted, active if it differs]
void write_row(JsonText& json, const DestinationStatus& row, Texts& texts) {
  json.open('[');
  for (const std::string_view text :
       {api::word(row.status), api::word(row.alignment), api::word(row.protection), row.reason, row.alarm}) {
    json.number(texts.number(text));
  }
  write_flows(json, row.wanted);
  if (!std::ranges::equal(row.wanted, row.active)) write_flows(json, row.active);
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

web::Response write_state(const Site& site, const std::string& tag, const StatusSnapshot& status) {
  JsonText json;
  json.open('{').key("catalog").plain(tag).key("replica").number(site.self);
  json.key("confirmed").flag(status.confirmed()).key("revision").number(status.revision());
  json.key("time").plain(api::time_text(status.time()));
  write_processes(json, site.plant, status);
  write_third_parties(json, status);
  Texts texts;
  json.key("sources").open('[');
  for (SourceId id = 0; id < site.plant.sources.size(); ++id) {
    json.number(texts.number(api::word(status.source(id))));
  }
  json.close(']').key("destinations").open('[');
  std::map<DestinationId, std::uint32_t> lost_frames;
  for (DestinationId id = 0; id < site.plant.destinations.size(); ++id) {
    const DestinationStatus row = status.destination(id);
    write_row(json, row, texts);
    if (row.lost_frames > 0) lost_frames[id] = row.lost_frames;
  }
  json.close(']').key("lost_frames").open('{');
  for (const auto& [id, frames] : lost_frames) json.key(std::to_string(id)).number(frames);
  json.close('}').key("texts").open('[');
  for (const std::string_view text : texts.all()) json.text(text);
  return json.close(']').close('}').finish();
}

}  // namespace

void add_state(api::Router& router, const Site& site) {
  const auto catalog = std::make_shared<Catalog>(site);
  router.add({"GET", "/console/catalog"}, [catalog](const api::Call& call, const web::Reply& reply) {
    reply([catalog, rank = call.request.rank] {
      JsonText json;
      json.open('{')
          .key("tag")
          .plain(catalog->tag())
          .key("rank")
          .text(rank)
          .key("plant")
          .raw(catalog->text());
      return json.close('}').finish();
    });
  });
  router.add({"GET", "/console/state"}, [&site, catalog](const api::Call&, const web::Reply& reply) {
    site.io.post([&site, catalog, reply](LocalTime now) {
      site.registry->read_status(now, [&site, catalog, reply](std::shared_ptr<const StatusSnapshot> status) {
        reply([&site, catalog, status = std::move(status)] {
          return write_state(site, catalog->tag(), *status);
        });
      });
    });
  });
}

}  // namespace fabric::console
