// Requests that arrive at a node, on their way to a replica and back.
#pragma once

#include <map>

#include "control/channel.h"
#include "control/contacts.h"
#include "control/salvo.h"

namespace fabric {

class Activations {
 public:
  Activations(Channel& channel, const Contacts& contacts, std::uint64_t first_call)
      : channel_(channel), contacts_(contacts), next_call_(first_call) {}

  void send(LocalTime now, pb::Request request, SalvoCallback done);
  void on_answer(const pb::Answer& answer);
  void expire(LocalTime now);
  bool empty() const { return calls_.empty(); }
  std::optional<SteadyTime> oldest() const;  // when it came

 private:
  struct Call {
    std::string id;
    SteadyTime came;
    SalvoCallback done;
  };

  Channel& channel_;
  const Contacts& contacts_;
  std::uint64_t next_call_;
  std::map<std::uint64_t, Call> calls_;  // so the oldest is first
};

}  // namespace fabric
