// Saving the current routes takes a round trip before it can be submitted. Later requests about that saved
// salvo must not overtake it. Any thread may call.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <string>

namespace fabric::api {

class SaveOrder {
 public:
  using Task = std::function<void()>;

  // Call what it returns once, when that save has been submitted or refused.
  Task hold(const std::string& name);

  // Runs it now, unless it must follow a save of that name, or another request that does.
  void in_turn(const std::string& name, Task submit);

 private:
  struct Held {
    std::string name;
    std::list<Task> followers;
  };

  std::mutex mutex_;
  std::list<Held> held_;  // the latest first
};

}  // namespace fabric::api
