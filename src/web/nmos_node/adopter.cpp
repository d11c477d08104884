#include "web/nmos_node/adopter.h"

#include <spdlog/spdlog.h>

#include "plant/networks.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/nmos_node/staging.h"
#include "web/nmos_node/transport_file.h"

namespace fabric::nmos_node {
namespace {

// An SDP that cannot be read is asked for again in the next round if a source could take it, and else after
// this.
constexpr Nanos kRestOfOthers = 10s;
constexpr std::size_t kMaxLabelBytes = 256;

bool is_named(const RegisteredSender& sender, const std::string& name) {
  return sender.id == name || sender.label == name || sender.group_name == name;
}

bool would_hear(const pb::Connection& connection, int index, const Process& node, const SdpMedia& stream) {
  const pb::Connection::Leg& leg = connection.legs(index);
  const auto payload_type = leg.has_payload_type() ? leg.payload_type() : connection.payload_type();
  return stream.address.port == leg.port() && stream.address.payload_type == payload_type &&
         stream.address.address == (leg.address().empty() ? address_of_leg(node, index) : leg.address()) &&
         (leg.source().empty() || stream.senders.empty() ||
          std::ranges::count(stream.senders, leg.source()) != 0);
}

}  // namespace

Adopter::Adopter(Service& service)
    : service_(service),
      watch_(service, std::bind_front(&Adopter::on_round, this)),
      manifests_(service, [this] {
        if (!service_.strangers().empty()) watch_.look_up();
      }) {}

bool Adopter::has_work(const Plant& plant, ProcessId self) {
  return std::ranges::any_of(
      plant.sources, [self](const Source& source) { return source.node == self && !source.sender.empty(); });
}

// Nothing once the plant file names another sender.
const pb::Connection& Adopter::kept_by(const Source& source, FlowId flow) {
  const pb::Connection& input = service_.mirror().input(flow);
  const bool stands =
      source.sender == kAnySender || input.sought().empty() || input.sought() == source.sender;
  return stands ? input : pb::Connection::default_instance();
}

std::string Adopter::group_of(const Source& source) {
  for (const FlowId flow : source.flows) {
    if (const std::string& group = kept_by(source, flow).group(); !group.empty()) return group;
  }
  return "";
}

bool Adopter::has(const Source& source, const std::string& sender) {
  return std::ranges::any_of(source.flows,
                             [&](FlowId flow) { return kept_by(source, flow).peer() == sender; });
}

// Whoever routed it meant the device that it had, and must not be given the next one.
bool Adopter::is_released_but_routed(const Source& source) {
  const Mirror& mirror = service_.mirror();
  return std::ranges::any_of(source.flows, [&](FlowId flow) {
    return mirror.was_released(flow) && (mirror.plays(flow) || mirror.awaits(flow));
  });
}

void Adopter::on_round(const SenderWatch::Senders& senders) {
  judge_strangers(senders);
  if (submitting_) return;
  manifests_.forget_all_but(senders);
  std::erase_if(complaints_, [&](const auto& each) { return !senders.contains(each.first); });
  Held held;
  for (const Source& source : service_.plant().sources) {
    if (source.sender.empty()) continue;
    held.groups.insert(group_of(source));
    for (const auto& [id, sender] : senders) {
      if (source.sender != kAnySender && is_named(sender, source.sender)) held.groups.insert(sender.group);
    }
    for (const FlowId flow : source.flows) {
      const auto listed = senders.find(kept_by(source, flow).peer());
      if (listed == senders.end()) continue;
      held.senders.insert(listed->first);
      held.groups.insert(listed->second.group);  // which its device may have renamed
    }
  }
  Order order{{.id = routing::fresh_id("nmos"), .who = "a registered sender", .epoch = watch_.epoch()}};
  for (const Source& source : service_.plant().sources) {
    if (source.node == service_.mirror().self() && !source.sender.empty()) fill(source, senders, held, order);
  }
  for (const FlowId flow : service_.mirror().node().flows) {
    const Source& source = service_.plant().source_of(flow);
    if (!source.sender.empty()) close_inherited_legs(source, flow, senders, order);
  }
  if (order.request.settings.empty()) return;
  if (!watch_.has_just_scanned()) return watch_.scan_now();  // the sender may have gone since it was seen
  submitting_ = true;
  service_.submit(std::move(order), [this](const auto& /*result*/) { submitting_ = false; });
}

void Adopter::fill(const Source& source, const SenderWatch::Senders& senders, Held& held, Order& order) {
  const bool any = source.sender == kAnySender;
  const std::string own = group_of(source);
  if (any && own.empty() && is_released_but_routed(source)) return;
  std::map<std::string, Group> groups;
  for (const auto& [id, sender] : senders) {
    if (!any && !is_named(sender, source.sender)) continue;
    if (has(source, id)) {
      groups[own].push_back(&sender);  // whatever its group is called by now
    } else if (!any || !held.senders.contains(id)) {
      const bool open = own.empty() ? !any || !held.groups.contains(sender.group) : sender.group == own;
      if (open) groups[sender.group].push_back(&sender);
    }
  }
  for (const auto& [name, group] : groups) {
    if (!take(source, group, order)) continue;
    held.groups.insert(name);
    return;
  }
}

// A level keeps the sender that it has, or the one that has taken over its role. The other senders are dealt
// out to the empty levels, in the order of their roles.
bool Adopter::take(const Source& source, Group group, Order& order) {
  const auto known = [&](const RegisteredSender* sender) {
    const Manifests::Manifest& manifest = manifests_.of(*sender, 0s);
    if (!manifest.failure.empty()) complain(*sender, "its manifest_href cannot be read: " + manifest.failure);
    return !manifest.tried.empty();
  };
  if (std::cmp_less(std::ranges::count_if(group, known), group.size())) return false;
  std::ranges::sort(group, {}, [](const RegisteredSender* sender) {
    return std::tuple(sender->role.size(), sender->role, sender->id);
  });
  Mirror& mirror = service_.mirror();
  std::map<FlowId, pb::Connection> chosen;
  for (const bool keeping : {true, false}) {
    for (const FlowId flow : source.flows) {
      for (auto sender = group.begin(); sender != group.end() && !chosen.contains(flow);) {
        const pb::Connection& now = kept_by(source, flow);
        const bool succeeds = !now.role().empty() && now.role() == (*sender)->role &&
                              std::ranges::count(group, now.peer(), &RegisteredSender::id) == 0;
        const bool eligible = keeping ? now.peer() == (*sender)->id || succeeds : now.peer().empty();
        const auto connection =
            eligible ? connection_to(**sender, mirror.plant().flows[flow].format) : std::nullopt;
        if (connection) chosen[flow] = *connection;
        sender = connection ? group.erase(sender) : sender + 1;
      }
    }
  }
  for (const RegisteredSender* left : group) {
    // It may have replaced one that has been deleted.
    const auto shares_role = [&](const auto& each) { return each.second.role() == left->role; };
    if (!left->role.empty() && std::ranges::any_of(chosen, shares_role)) {
      watch_.scan_next();
      if (!watch_.has_just_scanned()) continue;
    }
    complain(*left,
             fmt::format("it fits no free level of {}; {}", source.name, complaints_[left->id].refusal));
  }
  for (auto& [flow, connection] : chosen) {
    connection.set_sought(source.sender);
    const pb::Connection& kept = kept_by(source, flow);
    const std::string& first_group = kept.first_group().empty() ? kept.group() : kept.first_group();
    if (first_group != connection.group()) connection.set_first_group(first_group);
    // The SDP is kept only for its colour. Any other edit of it must not look like a new stream.
    const pb::Connection& stored = mirror.input(flow);
    if (!is_spare_picture(mirror.plant().flows[flow]) || colour_of(connection) == colour_of(stored))
      connection.set_sdp(stored.sdp());
    if (std::string value = connection.SerializeAsString(); value != mirror.input(flow).SerializeAsString())
      order.request.settings.push_back(
          {mirror.node().name, input_key(mirror.plant(), flow), std::move(value)});
  }
  return !chosen.empty();
}

// Whether its SDP has been read, and has no stream that the input would hear.
bool Adopter::has_moved(const RegisteredSender& sender, const pb::Connection& input) {
  const std::vector<SdpMedia>& streams = manifests_.of(sender, 0s).streams;
  for (const SdpMedia& stream : streams) {
    for (int leg = 0; leg < input.legs_size(); ++leg) {
      if (would_hear(input, leg, service_.mirror().node(), stream)) return false;
    }
  }
  return !streams.empty();
}

// Those on which the input would hear another sender than its own, or than one that is to succeed that.
std::vector<int> Adopter::rivalled_legs(const Source& source, const pb::Connection& input,
                                        const RegisteredSender& other) {
  const bool is_meant =
      other.id == input.peer() || (other.group == input.group() && other.role == input.role()) ||
      (source.sender != kAnySender && other.group != input.group() && is_named(other, source.sender));
  std::vector<int> legs;
  if (is_meant) return legs;
  for (const SdpMedia& stream : manifests_.of(other, kRestOfOthers).streams) {
    for (int leg = 0; leg < input.legs_size(); ++leg) {
      if (would_hear(input, leg, service_.mirror().node(), stream)) legs.push_back(leg);
    }
  }
  return legs;
}

// From the SDP of every active sender. One that starts or moves gets a new version, which is read again.
edge::PortVerdict Adopter::judge_port(FlowId flow, const SenderWatch::Senders& senders) {
  const pb::Connection& input = service_.mirror().input(flow);
  bool unread = false;
  for (const auto& [id, other] : senders) {
    if (!other.active || id == input.peer()) continue;
    if (!rivalled_legs(service_.plant().source_of(flow), input, other).empty())
      return edge::PortVerdict::contested;
    unread = manifests_.of(other, kRestOfOthers).tried != other.version || unread;
  }
  if (unread) return edge::PortVerdict::unread;
  const auto own = senders.find(input.peer());
  const bool is_there = own != senders.end() && !has_moved(own->second, input);
  return is_there ? edge::PortVerdict::own : edge::PortVerdict::unclaimed;
}

// Only a scan that began after a sender was heard can show that its input's own had not gone by then.
void Adopter::judge_strangers(const SenderWatch::Senders& senders) {
  for (const auto& stranger : service_.strangers()) {
    const auto& [flow, sender] = stranger;
    if (service_.plant().flows[flow].removed) continue;
    edge::PortVerdict verdict = judge_port(flow, senders);
    // A device sends before it registers that. So while its own is idle, the next to do so shows who this is.
    if (verdict == edge::PortVerdict::own && !senders.at(service_.mirror().input(flow).peer()).active) {
      verdict = edge::PortVerdict::unread;
      watch_.scan_next();
    }
    const bool is_fresh = watch_.has_just_scanned() && std::ranges::count(watch_.strangers(), stranger) != 0;
    if (verdict == edge::PortVerdict::own && !is_fresh) {
      watch_.scan_now();
    } else {
      service_.note_verdict(flow, sender, verdict);
    }
  }
}

// A sender that has left the registry, or has moved where the node cannot follow, may still be sending. But
// once another is registered as sending to the same place, what comes there is no longer its own, even from
// the same address. It gets its legs back when it returns.
void Adopter::close_inherited_legs(const Source& source, FlowId flow, const SenderWatch::Senders& senders,
                                   Order& order) {
  const Mirror& mirror = service_.mirror();
  const pb::Connection& kept = mirror.input(flow);
  const std::string key = input_key(mirror.plant(), flow);
  if (binding_of(kept, mirror.node()).empty() ||
      std::ranges::count(order.request.settings, key, &SettingChange::key) != 0)
    return;
  if (const auto own = senders.find(kept.peer()); own != senders.end() && !has_moved(own->second, kept)) {
    if (judge_port(flow, senders) != edge::PortVerdict::own)
      watch_.scan_next();  // its own may have gone since it was seen
    return;
  }
  pb::Connection connection = kept;
  for (const auto& [id, sender] : senders) {
    for (const int leg : rivalled_legs(source, kept, sender))
      connection.mutable_legs(leg)->set_enabled(false);
  }
  if (std::string value = connection.SerializeAsString(); value != kept.SerializeAsString())
    order.request.settings.push_back({mirror.node().name, key, std::move(value)});
}

std::optional<pb::Connection> Adopter::connection_to(const RegisteredSender& sender,
                                                     const Format& format) try {
  // On the port of a stream that goes elsewhere, this node could only hear some other sender.
  const std::string& sdp = manifests_.of(sender, 0s).sdp;
  pb::Connection connection = read_transport_file(sdp, format, &service_.mirror().node());
  connection.set_enabled(true);
  connection.set_sdp(sdp);
  connection.set_format(format_tag(format));
  connection.set_peer(sender.id);
  connection.set_label(sender.label.size() > kMaxLabelBytes ? sender.id : sender.label);
  connection.set_group(sender.group);
  connection.set_role(sender.role.substr(0, kMaxLabelBytes));
  check_networks(service_.plant(), connection);
  return connection;
} catch (const api::BadRequest& error) {
  complaints_[sender.id].refusal = error.what();
  return std::nullopt;
}

void Adopter::complain(const RegisteredSender& sender, const std::string& cause) {
  if (std::exchange(complaints_[sender.id].logged, sender.version) != sender.version)
    spdlog::warn("the sender {} is not taken: {}", sender.id,
                 api::is_utf8(cause) ? api::quote(cause) : "its SDP is not text");
}

}  // namespace fabric::nmos_node
