// Which of two processes uses a node's UDP sockets. During a hand-over both have them open.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "host/runtime/system.h"

namespace fabric::runtime::tenure {

// It is a property of the whole process, for any thread. Off air, sockets give nothing, and take all that is
// sent without sending it.
bool on_air();
void set_on_air(bool on);

// A socket is known by what was asked for when it was opened. Those of one name keep their order.
struct NamedSocket {
  std::string name;
  Descriptor socket;
};

void note_bound(std::string name, int socket);

// Those that are open, and were not copied before. They join this process's own bequest too, since the other
// process then holds their ports.
std::vector<NamedSocket> copy_new();

// They are kept until the hand-over ends, since a port is often tried, closed and then opened for good.
void add_to_bequest(NamedSocket socket);
void end_bequest();
Descriptor claim(const std::string& name);  // not open, if none of that name is free

// For sockets that both processes must have, or neither. Calls `open` unless a hand-over is under way that
// lacks the first of them, and lets none begin meanwhile.
void open_together(const std::string& first_name, const std::function<void()>& open);

}  // namespace fabric::runtime::tenure
