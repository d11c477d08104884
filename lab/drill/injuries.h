// Does harm to a running plant, and tells the judge what it did.
#pragma once

#include "lab/drill/clients.h"
#include "lab/drill/event.h"

namespace fabric::lab {

class Injuries {
 public:
  Injuries(const Plant& plant, Harness& harness, Clients& clients, Judge& judge);

  void inject(Fault fault);
  void change(const ProcessChange& change);
  void finish();  // tells of the processes that are still down

  // The plant as if its file stated the delays that have been added to its links for good.
  Plant rerouted() const;

 private:
  void go_down(ProcessId process);
  void come_up(ProcessId process);
  void start(ProcessId process, std::optional<DiskChange> disk);
  void spread(const Fault& fault);

  const Plant& plant_;
  Harness& harness_;
  Clients& clients_;
  Judge& judge_;
  std::uint64_t fault_ids_ = 0;
  std::map<ProcessId, Fault> down_;
  std::vector<bool> dead_;
  std::vector<Fault> control_delays_;
  std::vector<Fault> reroutes_;
};

// What the judge should know of a fault.
std::vector<FaultNote> notes_on(const Plant& plant, const Fault& fault);

}  // namespace fabric::lab
