// Holds a salvo back from the log until its nodes say that they have its media. It is for those that cannot
// be open (see Picker), since they may yet be refused whole. Nothing here is stored: a new leader is sent the
// request again, and asks again.
#pragma once

#include "registry/planning/planner.h"
#include "registry/planning/publisher.h"

namespace fabric::registry {

class Arming {
 public:
  using Request = std::shared_ptr<const SalvoRequest>;

  Arming(Context& context, UnderWay& under_way, Planner& planner, Publisher& publisher)
      : context_(context), under_way_(under_way), planner_(planner), publisher_(publisher) {}

  // Asks the nodes of its accepted routes, and keeps what the plan holds. It has been in the queue for
  // `waited`, which counts toward the bound.
  void begin(const Request& request, Plan plan, Nanos waited);

  // For a salvo that must wait its turn while others are armed, so that their fetches overlap. It holds
  // nothing.
  void begin_early(const Request& request);

  // The salvo as it was armed, for as long as it waits. Once it does not, what it held is released.
  Request waiting(SalvoKey key);

  // Then this. Returns nothing unless all its nodes have answered, or have had their time.
  std::optional<Armed> finish(const Request& request);
  void end_early(SalvoKey key) { salvos_.erase(key); }  // it is proposed, and needed no answers after all

  // Whether a salvo for one of its destinations is being armed, or waits behind one that is.
  bool concerns(const SalvoRequest& request) const;

  void call_off(SalvoKey key);  // a cancel waits behind it
  void on_ready(ProcessId node, const pb::Ready& ready);

  bool poll();  // returns whether any has stopped waiting since the last call
  void forget();

 private:
  struct Salvo {
    Request request;
    Request asked;  // the part of it that the nodes were asked for
    std::optional<Plan> held;
    bool is_early = false;
    std::uint64_t round = 0;  // 0 if its nodes were not asked
    SteadyTime deadline;
    PlantTime forecast = PlantTime::max();          // the instant that it would have been given unarmed
    std::vector<std::pair<ProcessId, Nanos>> ways;  // to each node that has answered, as that showed it
    Armed armed;
  };

  bool is_waiting(const Salvo& salvo) const;
  bool is_for(const Salvo& salvo, const Request& request) const;
  bool awaits_answers(const Salvo& salvo, const Request& request, const Plan& plan) const;
  void ask(Salvo& salvo, Plan& plan);
  void release(Salvo& salvo);

  Context& context_;
  UnderWay& under_way_;
  Planner& planner_;
  Publisher& publisher_;
  std::map<SalvoKey, Salvo> salvos_;
  bool has_news_ = false;
};

}  // namespace fabric::registry
