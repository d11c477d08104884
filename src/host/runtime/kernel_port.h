// What the kernel's program knows of one of a router's ports. This is C as well as C++.
#pragma once

#include <linux/types.h>

enum { kKernelPorts = 64 };

struct KernelPort {
  // The router writes these. Addresses and UDP ports are in the network's byte order.
  __u64 lease_until;  // by CLOCK_MONOTONIC: after that, what comes by this port goes to the router
  __u32 own_host;
  __u32 peer_host;
  __u16 own_live;
  __u16 own_clock;
  __u16 peer_live;
  __u16 peer_urgent;
  __u16 peer_clock;

  // The kernel writes these: how the router's own latest datagram for that neighbour left the host.
  __u8 type_of_service;
  __u32 interface;
  __u8 macs[12];
  __u64 seen_at;

  // One more than the CPU that last forwarded what came by this port. The router sets it back to 0.
  __u32 forwarded_on;
};
