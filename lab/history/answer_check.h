// Checks that the registry's answers, from all its replicas, are those of one history (linearizability).
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <map>

#include "lab/history/linearize.h"
#include "lab/judge/evidence.h"
#include "lab/judge/grid.h"
#include "lab/judge/holds.h"
#include "lab/judge/verdict.h"

namespace fabric::lab {

class AnswerCheck {
 public:
  // A destination's grid has the changes to its link offset, and is asked for only by `check`.
  AnswerCheck(const Plant& plant, std::function<const Grid&(DestinationId)> grid_of)
      : plant_(plant), grid_of_(std::move(grid_of)) {}

  // A list of destinations counts only if a quorum `confirmed` it.
  void record(const Exchange& exchange, bool confirmed);

  std::vector<std::string> ids() const;  // look them all up before checking
  std::vector<Violation> check(TrueTime begin,
                               const std::map<std::string, boost::json::array>& undo_routes = {}) const;

 private:
  struct Answer {
    TrueTime from;
    TrueTime until;
    boost::json::value json;
  };
  struct Salvo {
    TrueTime sent = TrueTime::max();
    TrueTime cancel_sent = TrueTime::max();
    boost::json::value request;
    std::vector<Answer> accepted;  // every answer that shows it so, in order of arrival
    std::vector<Answer> absent;    // every lookup that does not
  };
  struct LevelHistory {
    std::vector<LevelTake> takes;
    std::vector<Step> steps;
  };
  using Levels = std::map<std::pair<DestinationId, std::size_t>, LevelHistory>;

  static std::optional<std::string> contradiction(const Salvo& salvo);
  void add_takes(const Salvo& salvo, std::size_t route, Levels& levels) const;
  void add_reads(const Answer& list, Levels& levels) const;

  const Plant& plant_;
  std::function<const Grid&(DestinationId)> grid_of_;
  std::map<std::string, Salvo> salvos_;
  std::vector<Answer> lists_;
  TrueTime first_lock_ = TrueTime::max();  // a lock cancels takes too
  Holds holds_{plant_};
};

}  // namespace fabric::lab
