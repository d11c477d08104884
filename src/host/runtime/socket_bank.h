// How many sockets share a busy trunk port, and which of them the kernel gives each arrival to.
//
//   by age:  those for mixed batches and control | shard 0's | shard 1's | ...
#pragma once

#include "host/runtime/inlet.h"
#include "host/runtime/outlet.h"
#include "host/runtime/port_room.h"

namespace fabric::runtime {

struct ShardSockets {
  Outlet outlet;  // the first of them
  Inlet inlet{outlet.socket()};
};

// Each of these is for one call to a port, and the first comes first. Neither does anything while a hand-over
// shares the port, other than to take up the sockets that the running node has. They throw, with nothing
// changed, if a socket cannot be had.
void deepen(Outlet& port, Inlet& inlet);
std::vector<ShardSockets> open_shards(Outlet& port, bool bursts);

// To merge a shard's sockets costs a router a quarter more. So unless its traffic comes in `bursts`, or one
// socket is small, only the first is used until this is called. Its inlet must be told first.
void use_shards_twins(Outlet& port);

}  // namespace fabric::runtime
