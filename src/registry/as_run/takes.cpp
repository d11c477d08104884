#include "registry/as_run/takes.h"

#include "control/codec.h"
#include "control/source_name.h"
#include "plant/channel_map.h"
#include "registry/state/as_run.h"
#include "registry/state/heading.h"
#include "registry/state/translation.h"

namespace fabric::as_run {

// From the last route, since a big salvo is settled from its first.
bool is_open(const registry::Record& salvo) {
  const auto& routes = salvo.result.routes;
  return !is_edit(salvo.result.verb) &&
         std::any_of(routes.rbegin(), routes.rend(),
                     [](const RouteResult& route) { return is_open(route.state); });
}

bool is_take(const SalvoResult& salvo, const RouteResult& route) {
  return !is_edit(salvo.verb) && !registry::is_blank(route) &&
         !is_one_of(route.state, {TakeState::rejected, TakeState::kept});
}

TakeNames::TakeNames(std::shared_ptr<const registry::Catalog> catalog) : catalog_(std::move(catalog)) {
  for (const pb::Catalog::Shape& shape : catalog_->shapes()) {
    std::vector<std::string>& names = levels_.emplace_back();
    for (const pb::Catalog::Level& level : shape.levels()) names.push_back(level.name());
  }
  for (int source = 0; source < catalog_->sources_size(); ++source) {
    const auto& flows = catalog_->sources(source).flows();
    for (int level = 0; level < flows.size(); ++level) {
      const FlowId flow = decode_flow(flows[level]);
      if (!is_flow(flow)) continue;
      origins_.resize(std::max<std::size_t>(origins_.size(), flow + 1));
      origins_[flow] = {source, level};
    }
  }
}

const pb::Catalog::Shape* TakeNames::shape_of(const RouteResult& route) const {
  if (std::cmp_greater_equal(route.destination, catalog_->destinations_size())) return nullptr;
  return &catalog_->shapes(
      static_cast<int>(catalog_->destinations(static_cast<int>(route.destination)).shape()));
}

const std::string& TakeNames::destination(const RouteResult& route) const {
  return shape_of(route) != nullptr ? catalog_->destinations(static_cast<int>(route.destination)).name()
                                    : route.name;
}

PlantTime TakeNames::due(const SalvoResult& salvo, const RouteResult& route, FrameNumber frame) const {
  if (route.aired_at != PlantTime{}) return route.aired_at;
  const pb::Catalog::Shape* shape = shape_of(route);
  if (shape == nullptr) return salvo.time;
  return registry::due_in(*shape, frame);
}

std::string TakeNames::source(FlowId routed, std::string_view on_level) const {
  const FlowId flow = whole_flow(routed);
  if (flow >= origins_.size() || origins_[flow].source < 0) return kUnknownSource;
  const pb::Catalog::Item& source = catalog_->sources(origins_[flow].source);
  return source_name(source.name(), levels_[source.shape()], origins_[flow].level, on_level) +
         channels_suffix(routed);
}

std::string TakeNames::played(const SalvoResult& salvo, FlowId flow, std::string_view level) const {
  if (flow == kNoFlow) return {};
  return is_former(flow) ? std::string(former_name(salvo, flow)) : source(flow, level);
}

void TakeNames::name(const SalvoResult& salvo, const RouteResult& route, const LevelChange& change,
                     Item::Line& line) const {
  const pb::Catalog::Shape* shape = shape_of(route);
  const bool is_present = shape != nullptr && std::cmp_less(change.level, shape->levels_size());
  line.set_level(is_present ? shape->levels(static_cast<int>(change.level)).name()
                            : std::string(former_name(salvo, change.level)));
  const bool was_covered = change.aired && !route.ended_fallback.empty();
  line.set_from(was_covered ? route.ended_fallback : played(salvo, change.from, line.level()));
  line.set_to(played(salvo, change.to, line.level()));
}

Item TakeNames::item(const registry::Record& salvo, std::size_t place, const RouteResult& route,
                     Progress progress) const {
  const SalvoResult& result = salvo.result;
  const bool aired = has_aired(route.state);
  // A change to its destination may move the frame of a take that never played, but not its salvo's time.
  const PlantTime time = aired                     ? due(result, route, route.aired_from)
                         : is_pending(route.state) ? due(result, route, route.frame)
                                                   : result.time;
  Item item;
  item.set_time(epoch_ns(time));
  item.set_destination(destination(route));
  item.set_frame(route.frame.value);
  item.set_reason(route.reason);
  item.set_salvo(result.id);
  item.set_who(result.who);
  item.set_verb(static_cast<std::uint32_t>(result.verb));
  item.set_entry(salvo.first_entry());
  item.set_place(place);
  const auto add_line = [&](FrameNumber frame, Progress outcome) -> Item::Line& {
    Item::Line& line = *item.add_lines();
    line.set_frames_later(frame - route.frame);
    // One that never played bears the time by which it is filed, or an export of that time would lack it.
    if (aired || is_pending(route.state)) line.set_later((due(result, route, frame) - time).count());
    line.set_progress(static_cast<std::uint32_t>(outcome));
    return line;
  };
  // A node that restarted cannot tell whether the take had played on a level that it did not resume.
  const Progress if_beaten = registry::was_resumed(route) ? Progress::unconfirmed : Progress::replaced;
  for (const LevelChange& change : route.levels) {
    name(result, route, change,
         change.aired ? add_line(route.aired_from, progress)
                      : add_line(route.frame, aired ? if_beaten : progress));
  }
  // A node that did not hear of the cancel in time may have played the level all the same.
  for (const LevelChange& change : route.cancelled) {
    if (std::ranges::count(route.levels, change.level, &LevelChange::level) != 0) continue;
    Item::Line& line = add_line(route.frame, Progress::cancelled);
    line.set_cancelled(true);
    name(result, route, change, line);
  }
  if (item.lines().empty()) add_line(route.frame, progress);
  return item;
}

void TakeNames::add_ended(const registry::Record& salvo,
                          const std::function<bool(const std::string&)>& is_wanted, Items& into) const {
  const auto& routes = salvo.result.routes;
  for (std::size_t place = 0; place < routes.size(); ++place) {
    const RouteResult& route = routes[place];
    if (is_take(salvo.result, route) && !is_open(route.state) && is_wanted(destination(route)))
      into.push_back(item(salvo, place, route, progress_of(route.state)));
  }
}

}  // namespace fabric::as_run
