#include "web/nmos_registry/stencil.h"

#include <boost/json.hpp>

#include "web/api/json_text.h"

namespace fabric::nmos {
namespace {

// With no memory of its own, since there are hundreds of thousands.
class FixedId {
 public:
  FixedId() = default;
  explicit FixedId(std::string_view id) { id.copy(text_.data(), text_.size()); }

  std::string_view view() const { return {text_.data(), text_.size()}; }

 private:
  std::array<char, 36> text_{};
};

enum class Blank : std::uint8_t {
  id,
  version,
  label,
  description,
  group,
  source_id,
  flow_id,
  manifest,
  sender_id
};

constexpr std::string_view kBlankPaths[] = {
    "id",        "version", "label",         "description",           "tags.urn:x-nmos:tag:grouphint/v1.0",
    "source_id", "flow_id", "manifest_href", "subscription.sender_id"};

// As JSON writes a string that begins with this character, which no other text of a stencil has.
constexpr char kBlankMark = '\x01';
constexpr std::string_view kWrittenMark = R"("\u0001)";

// NOLINTNEXTLINE(misc-no-recursion): the plant's resources are shallow
void mark_blanks(boost::json::value& value, const std::string& path) {
  if (value.is_array()) {
    for (boost::json::value& each : value.get_array()) mark_blanks(each, path);
  } else if (value.is_object()) {
    for (auto& each : value.get_object())
      mark_blanks(each.value(), path + (path.empty() ? "" : ".") + each.key_c_str());
  } else if (const auto* blank = std::ranges::find(kBlankPaths, path);
             blank != std::end(kBlankPaths) && value.is_string()) {
    value = std::string{kBlankMark, static_cast<char>('a' + (blank - std::begin(kBlankPaths)))};
  }
}

boost::json::value with_blanks(const Resources& resources, Kind kind, const Particulars& of) {
  boost::json::value sample = kind == Kind::source ? resources.source(of.flow, {})
                              : kind == Kind::flow ? resources.flow(of.flow, {})
                              : kind == Kind::sender
                                  ? resources.sender(of.flow, {}, {})
                                  : resources.receiver(of.receiver, {}, {of.flow != kNoFlow, "any"});
  mark_blanks(sample, "");
  return sample;
}

}  // namespace

struct Stencils::Edition {
  Resources resources;
  std::vector<std::string> sender_ids;  // by flow: a filter may ask every receiver for its sender's
};

class Stencils::Stencil {
 public:
  Stencil(std::shared_ptr<const Edition> edition, Kind kind, const boost::json::value& marked)
      : edition_(std::move(edition)),
        kind_(kind),
        text_(boost::json::serialize(marked)),
        leaves_(marked, text_),
        tail_(text_) {
    for (std::size_t at = 0; (at = tail_.find(kWrittenMark)) != std::string_view::npos;) {
      const auto number = static_cast<std::uint8_t>(tail_[at + kWrittenMark.size()] - 'a');
      gaps_.push_back({tail_.substr(0, at), Blank{number}, path_key(kBlankPaths[number])});
      tail_.remove_prefix(at + kWrittenMark.size() + 2);
    }
  }

  const Leaves& leaves() const { return leaves_; }

  void write(std::string& text, std::string_view id, const Particulars& of) const {
    const auto is_plain = [](unsigned char c) { return c >= ' ' && c != '"' && c != '\\'; };
    for (const Gap& gap : gaps_) {
      const std::string value = fill(gap.blank, id, of);
      text += gap.before;
      std::ranges::all_of(value, is_plain) ? ((text += '"') += value) += '"' : text += api::quote(value);
    }
    text += tail_;
  }

  bool matches(const Filter& filter, std::string_view id, const Particulars& of) const {
    const auto value_at = [&](PathKey path) -> std::optional<std::string> {
      const auto gap = std::ranges::find(gaps_, path, &Gap::path);
      if (gap == gaps_.end()) return std::nullopt;
      return folded(kBlankPaths[static_cast<int>(gap->blank)], fill(gap->blank, id, of));
    };
    return filter.matches(leaves_, std::cref(value_at));
  }

 private:
  struct Gap {
    std::string_view before;
    Blank blank;
    PathKey path;
  };

  std::string fill(Blank blank, std::string_view id, const Particulars& of) const {
    const Resources& resources = edition_->resources;
    switch (blank) {
      case Blank::id:
        return std::string(id);
      case Blank::version:
        return tai_text(version_after(of.cut, resources.plant().edition.made));
      case Blank::source_id:
        return resources.source_id(of.flow);
      case Blank::flow_id:
        return resources.flow_id(of.flow);
      case Blank::manifest:
        return resources.manifest_href(of.flow);
      case Blank::sender_id:
        return edition_->sender_ids[of.flow];
      default:
        break;
    }
    const Naming naming = kind_ == Kind::receiver ? resources.naming(of.receiver) : resources.naming(of.flow);
    return blank == Blank::label   ? naming.label()
           : blank == Blank::group ? naming.group_hint()
                                   : std::string(naming.description);
  }

  const std::shared_ptr<const Edition> edition_;
  const Kind kind_;
  const std::string text_;
  const Leaves leaves_;
  std::vector<Gap> gaps_;
  std::string_view tail_;
};

namespace {

class StencilledItem final : public Item {
 public:
  StencilledItem(Place at, std::shared_ptr<const Stencils::Stencil> stencil, std::string_view id,
                 const Particulars& of)
      : Item(at), stencil_(std::move(stencil)), of_(of), id_(id) {}

  std::string_view id() const override { return id_.view(); }
  const Leaves& leaves() const override { return stencil_->leaves(); }

 private:
  bool matches(const Filter& filter) const override { return stencil_->matches(filter, id(), of_); }
  void write(std::string& text) const override { stencil_->write(text, id(), of_); }

  std::shared_ptr<const Stencils::Stencil> stencil_;
  Particulars of_;
  FixedId id_;
};

}  // namespace

Stencils::Stencils(const Resources& resources) {
  Edition edition{resources, std::vector<std::string>(resources.plant().flows.size())};
  for (const FlowId flow : present(resources.plant().flows))
    edition.sender_ids[flow] = resources.sender_id(flow);
  edition_ = std::make_shared<const Edition>(std::move(edition));
}

ItemPtr Stencils::item(Item::Place place, const Particulars& of) {
  const Resources& resources = edition_->resources;
  const auto with = [&](std::string_view id, ProcessId node, const Format& format, const Colorimetry& colour,
                        PlaneSet planes) {
    const bool connected = of.flow != kNoFlow;
    std::vector<Shape>& shapes = shapes_[{node, place.kind}];
    auto shape = std::ranges::find_if(shapes, [&](const Shape& each) {
      return each.connected == connected && each.format == format && each.planes == planes &&
             each.colour == colour;
    });
    if (shape == shapes.end()) {
      shape = shapes.insert(shape, {format, colour, planes, connected});
      shape->stencil =
          std::make_shared<const Stencil>(edition_, place.kind, with_blanks(resources, place.kind, of));
    }
    return std::make_shared<const StencilledItem>(place, shape->stencil, id, of);
  };
  if (place.kind == Kind::receiver) {
    const Destination& destination = resources.plant().destinations[of.receiver.destination];
    return with(resources.receiver_id(of.receiver), destination.node,
                destination.levels[of.receiver.level].format, {}, destination.planes);
  }
  const Flow& flow = resources.plant().flows[of.flow];
  const std::string id = place.kind == Kind::source ? resources.source_id(of.flow)
                         : place.kind == Kind::flow ? resources.flow_id(of.flow)
                                                    : edition_->sender_ids[of.flow];
  return with(id, flow.node, flow.format, flow.colour, {});
}

}  // namespace fabric::nmos
