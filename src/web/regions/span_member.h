// What a replica does for its own region's part of a salvo across regions, and how the other regions' are
// reached. The leader's side is registry::Voter.
#pragma once

#include "control/codec.h"
#include "control/span.h"
#include "web/api/front.h"
#include "web/regions/answers.h"

namespace fabric::regions {

inline constexpr const char* kSpanPath = "/api/v1/regions/span";
inline constexpr const char* kCalledOff = "it was called off before its region had logged it";

// A message about `whole` for one of its regions. With no part, it says only which salvo is meant.
pb::Span message_for(const pb::Span& whole, pb::Span::Step step, const pb::Span::Part* part = nullptr);
web::Request as_request(const pb::Span& message);

// Any thread but the machine's may call it.
class Member : public std::enable_shared_from_this<Member> {
 public:
  Member(api::Front front, std::shared_ptr<Envoy> envoy) : front(std::move(front)), envoy(std::move(envoy)) {}

  // An ASK, a TELL, a STOP or a CHECK. The answer to the first is a pb::Vote.
  void serve(const pb::Span& message, const Respond& respond);

  // To every replica of that region, since any one may be slow. The first that can answer does.
  void send(const std::string& region, const pb::Span& message, Nanos patience, const Transport::Done& done);

  // The request by which its first part is logged here. Throws BadRequest.
  SalvoRequest request_of(const pb::Span& message) const;

  RegionNumber number_of(const std::string& region) const;  // past the last, if the plant has lost it
  const Plant& plant() const { return front.names->plant(); }
  PlantTime time(LocalTime now) const;  // on the machine's thread

  const api::Front front;
  const std::shared_ptr<Envoy> envoy;

 private:
  using Use = std::function<void(const SalvoResult&)>;

  SalvoCallback off_thread(Use use) const;
  void ask(SalvoRequest request, const Respond& respond);
  void tell(SalvoRequest request, const Respond& respond);
  void stop(const pb::Span& message, const Respond& respond);
};

}  // namespace fabric::regions
