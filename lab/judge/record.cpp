#include "lab/judge/record.h"

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "lab/judge/tape.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;

// Each item is an array of its fields, in the order that these give for both saving and loading.
auto fields(Finding& f) {
  return std::tie(f.frame, f.flaw, f.mark, f.marked_levels, f.clock_levels, f.skew, f.parts, f.due, f.seen);
}
auto fields(FrameSpan& run) {
  return std::tuple_cat(fields(static_cast<Finding&>(run)),
                        std::tie(run.end, run.last_due, run.latest, run.route, run.route_known, run.fallback,
                                 run.fallback_marks));
}
auto fields(Exchange& e) {
  return std::tie(e.method, e.target, e.body, e.via, e.due, e.answered, e.status, e.reply);
}

json::value save_field(Nanos time) { return time.count(); }
json::value save_field(TrueTime time) { return epoch_ns(time); }
json::value save_field(Flaw flaw) { return static_cast<int>(flaw); }
json::value save_field(Mark mark) { return static_cast<int>(mark); }
json::value save_field(const auto& plain) { return json::value_from(plain); }

template <class Enum>
Enum load_enum(const json::value& saved, Enum last) {
  const auto value = static_cast<Enum>(value_to<std::uint8_t>(saved));
  if (value > last) throw std::invalid_argument("a frame has an unknown flaw or mark");
  return value;
}

void load_field(const json::value& saved, Nanos& time) { time = Nanos{saved.as_int64()}; }
void load_field(const json::value& saved, TrueTime& time) { time = TrueTime{Nanos{saved.as_int64()}}; }
void load_field(const json::value& saved, Flaw& flaw) { flaw = load_enum(saved, Flaw::unread); }
void load_field(const json::value& saved, Mark& mark) { mark = load_enum(saved, kLastMark); }
template <class Plain>
void load_field(const json::value& saved, Plain& plain) {
  plain = value_to<Plain>(saved);
}

template <class Item>
json::value save_item(Item item) {
  return std::apply([](const auto&... field) { return json::array{save_field(field)...}; }, fields(item));
}

template <class Item>
Item load_item(const json::value& saved) {
  Item item;
  std::size_t next = 0;
  std::apply([&](auto&... field) { (load_field(saved.at(next++), field), ...); }, fields(item));
  return item;
}

}  // namespace

json::value save_exchange(const Exchange& exchange) { return save_item(exchange); }

Exchange load_exchange(const Plant& plant, const json::value& record) {
  auto exchange = load_item<Exchange>(record);
  if (exchange.via >= plant.processes.size()) throw std::invalid_argument("a request went to no process");
  return exchange;
}

json::value Tape::save() const {
  json::array runs;
  json::array repeats;
  for (const FrameSpan& run : runs_) runs.push_back(save_item(run));
  for (const Finding& repeat : repeats_) repeats.push_back(save_item(repeat));
  json::array offsets;
  for (const auto& [frame, offset] : stated_offsets_) offsets.push_back(json::array{frame, offset.count()});
  return {{"runs", std::move(runs)},
          {"flows", json::value_from(flows_)},
          {"repeats", std::move(repeats)},
          {"offsets", std::move(offsets)}};
}

void Tape::load(const json::value& record) {
  if (!runs_.empty()) throw std::invalid_argument("two records hold the same destination");
  flows_ = value_to<std::vector<FlowId>>(record.at("flows"));
  for (const auto& run : record.at("runs").as_array()) {
    runs_.push_back(load_item<FrameSpan>(run));
    if (runs_.back().route + levels_ > flows_.size()) throw std::invalid_argument("a frame has no route");
    if (runs_.back().fallback > fallbacks_) throw std::invalid_argument("a frame has an unknown fallback");
  }
  for (const auto& repeat : record.at("repeats").as_array()) repeats_.push_back(load_item<Finding>(repeat));
  for (const auto& stated : record.at("offsets").as_array())
    load_field(stated.at(1), stated_offsets_[stated.at(0).as_int64()]);
  if (!runs_.empty() && !stated_offsets_.contains(runs_.front().frame))
    throw std::invalid_argument("a frame has no link offset");
}

}  // namespace fabric::lab
