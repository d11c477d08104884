// Salvos across regions, at the replica that a client has asked. journal/salvos-across-regions.md has the
// design.
#pragma once

#include "web/regions/span_courier.h"
#include "web/regions/span_home.h"

namespace fabric::regions {

// A request for several regions must have one id in all of them. Throws BadRequest.
api::Call with_id(api::Call call);

// Any thread but the machine's may call it. Each call throws BadRequest before it has done anything.
class Spanning : public std::enable_shared_from_this<Spanning> {
 public:
  Spanning(const api::Front& front, ProcessId self, std::shared_ptr<Envoy> envoy, Directory& directory);

  void take(const api::Call& call, const Respond& respond);

  // Of a salvo that this region has saved, which is then its home.
  void fire(const api::Call& call, const boost::json::object& saved, const Respond& respond);

  // `salvo` is as a look-up of any of its parts gives it.
  void undo(const api::Call& call, const boost::json::object& salvo, const Respond& respond);

  // A look-up, or a cancel that was sent to every region at that time.
  void ask_home(const std::string& home, const api::Call& call, std::optional<PlantTime> cancelled,
                const Transport::Done& done);

  // Responds with 200 if each region knows the names in its routes.
  void check(const api::Call& save, const Respond& respond);

  // Gives `use` what `undo` needs if this replica's own record of that salvo is a part, or else nothing.
  void if_part(const std::string& id, std::function<void(const boost::json::object&)> use) const;

  void with_time(std::function<void(PlantTime)> use) const;

  // From another region's replica.
  void serve(const api::Call& call, const Respond& respond);

 private:
  void split(pb::Span& span, boost::json::object body, std::optional<RegionNumber> home);
  void begin(pb::Span span, const SalvoRequest& whole, const Respond& respond);
  void send_home(const pb::Span& message, const Transport::Done& done);

  std::shared_ptr<Member> member_;
  std::shared_ptr<Home> home_;
  Directory& directory_;
  std::uint32_t number_;  // of this replica
};

}  // namespace fabric::regions
