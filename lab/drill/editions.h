// The editions that a drill's `apply` events take its plant through.
#pragma once

#include "lab/drill/drill.h"

namespace fabric::lab {

class Editions {
 public:
  // An event that expects anything but "accepted" makes none. Throws with the line and the cause.
  Editions(const Plant& first, const Drill& drill);

  // Everything that the plant ever has, all at once, which is what events name and the judge knows.
  const Plant& whole() const { return whole_; }

  // The first edition, with only those sources and destinations for traffic that stay to the end.
  const Plant& lasting() const { return lasting_; }

  const Plant* made_by(const std::string& id) const;  // null if that event makes none
  const std::string& body_of(const std::string& id) const { return bodies_.at(id); }

  // When each process, destination and link is there.
  void note_stays(JudgeOptions& options) const;

 private:
  struct Step {
    std::string id;
    Nanos at;
    std::shared_ptr<const Plant> plant;
  };

  void read(const Drill& drill, const boost::json::value& event);
  void gather();

  const Plant& first_;
  std::vector<Step> steps_;
  std::map<std::string, std::string> bodies_;
  Plant whole_;  // as built, like the next
  Plant lasting_;
};

}  // namespace fabric::lab
