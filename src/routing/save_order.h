// Saving the current routes takes a round trip before it can be submitted. Later requests about that saved
// salvo must not overtake it, and later takes must not get into it. Any thread may call.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <string>

namespace fabric::routing {

class SaveOrder {
  struct Waiting {
    std::string name;
    std::function<void()> begin;  // null once it has
    bool is_save = false;
    bool holds_all = false;
  };

 public:
  using Place = std::list<Waiting>::iterator;

  // Both run the task now, unless it must follow a save, or another request that does. It may only post.
  void in_turn(const std::string& name, std::function<void()> submit);
  void save_in_turn(const std::string& name, std::function<void(Place)> begin);

  // A save holds up every later request, then only those from the first with its name, and then none.
  void let_others_pass(Place place);
  void leave(Place place);

  bool holds_up_others(Place place);

 private:
  void advance();

  std::mutex mutex_;
  std::list<Waiting> line_;
};

}  // namespace fabric::routing
