// Which of two processes uses a node's UDP sockets. During a hand-over both have them open.
#pragma once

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
std::vector<NamedSocket> copy_all();  // that are still open

// They are kept until the next bequest, since a port is often tried, closed and then opened for good.
void bequest(std::vector<NamedSocket> sockets);
Descriptor claim(const std::string& name);  // not open, if none of that name is free

}  // namespace fabric::runtime::tenure
