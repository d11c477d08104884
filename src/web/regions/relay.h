// Asks this region or others on a client's behalf, in the same way.
#pragma once

#include "web/regions/answers.h"

namespace fabric::regions {

// Any thread but the machine's may call it.
class Relay {
 public:
  Relay(const Plant& plant, std::shared_ptr<Envoy> envoy, web::Handler own)
      : plant(plant), envoy(std::move(envoy)), own_(std::move(own)) {}

  bool is_own(RegionNumber region) const { return region == plant.region->number; }
  const std::string& name_of(RegionNumber region) const { return plant.region->all[region].name; }
  RegionNumber number_of(const std::string& name) const;  // throws BadRequest

  void answer_here(web::Request request, web::Reply reply) const;
  void pass_to(RegionNumber region, web::Request request, web::Reply reply) const;

  // The request must be one that may be repeated.
  void ask(RegionNumber region, const web::Request& request, Transport::Done done) const;
  void ask_all(const web::Request& request, const Note& note) const;

  const Plant& plant;
  const std::shared_ptr<Envoy> envoy;

 private:
  web::Handler own_;
};

inline Respond responding(web::Reply reply) {
  return [reply = std::move(reply)](web::Response response) { reply(web::Ready{std::move(response)}); };
}

}  // namespace fabric::regions
