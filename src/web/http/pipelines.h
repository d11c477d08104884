// Whether a client has sent a request behind one that has yet to be answered. The plant has that request,
// though nothing has read it, so no id may be called unknown meanwhile. For any thread.
#pragma once

#include <map>
#include <mutex>

namespace fabric::http {

class Pipelines {
 public:
  // A connection is not read from `pause` until `resume`, which must come before its descriptor is closed.
  void pause(int descriptor, bool holds_input);
  void resume(int descriptor);

  bool hold_requests() const;

 private:
  mutable std::mutex mutex_;
  std::map<int, bool> paused_;
};

bool kernel_holds_input(int descriptor);

}  // namespace fabric::http
