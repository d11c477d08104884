// The home of a salvo across regions: the region whose log decides its id and its frame. Any of its replicas
// gathers the votes, and answers for the whole salvo.
#pragma once

#include "web/regions/span_member.h"

namespace fabric::regions {

// Any thread but the machine's may call it.
class Home : public std::enable_shared_from_this<Home> {
 public:
  explicit Home(std::shared_ptr<Member> member) : member_(std::move(member)) {}

  // A DECIDE, a LOOK_UP or a CANCEL. The answer is the client's.
  void serve(const pb::Span& message, const Respond& respond);

 private:
  using Record = std::shared_ptr<const SalvoResult>;
  struct Poll;

  void gather_votes(const std::shared_ptr<Poll>& poll, LocalTime now);
  void on_vote(const std::shared_ptr<Poll>& poll, int place, const http::Result& result, LocalTime now);
  void decide(const Poll& poll);
  void cancel(const pb::Span& message, const Respond& respond);

  // Has each region do `message`'s step, and joins what they say.
  void answer(const Record& record, const pb::Span& message, api::SalvoVerb verb, const Respond& respond);
  void ask_parts(const Record& record, bool is_stopped, const pb::Span& message, api::SalvoVerb verb,
                 const Respond& respond);

  std::shared_ptr<Member> member_;
};

}  // namespace fabric::regions
