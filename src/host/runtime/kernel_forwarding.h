// Lets a router's kernel forward big flows, so that they are never copied: it loads forward.bpf.c, attaches
// it to the router's Ethernet interfaces by tcx, and says which ports it can serve. The programs go when the
// process does. It needs Linux 6.6, CAP_BPF and CAP_NET_ADMIN.
#pragma once

#include "host/runtime/kernel_load.h"
#include "host/runtime/kernel_port.h"
#include "host/runtime/links.h"

namespace fabric::runtime {

class KernelForwarding {
 public:
  KernelForwarding(ProcessId self, Io& io, const Links& links, FaultInjector& faults);
  ~KernelForwarding();

  void take_edition(const Plant& plant);  // after the links
  void tend();                            // about once a second
  KernelOffer renew(Nanos lease);         // as in Io

  void review_load(TrueTime now, const cpu_set_t& own, double own_share);  // as in KernelLoad
  double share() const { return load_.share(); }

 private:
  class Programs;
  struct Way {
    Address own;
    Address peer;
    std::uint32_t mtu = 0;
  };

  void survey(const std::vector<Way>& ways);  // off the machine's thread
  void adopt_survey(std::size_t ways);

  ProcessId self_;
  Io& io_;
  const Links& links_;
  FaultInjector& faults_;
  std::vector<Way> ways_;  // by port
  bool wanted_ = false;
  bool surveying_ = false;
  wire::TableRow* rows_ = nullptr;
  std::span<KernelPort> ports_;  // those that have been surveyed
  PortMask too_narrow_ = 0;      // the host has to fragment what it sends by these
  KernelLoad load_;
  TrueTime load_reviewed_;

  struct {  // a survey's alone, while one runs
    std::unique_ptr<Programs> programs;
    PortMask too_narrow = 0;
    std::string obstacle;
  } found_;
};

}  // namespace fabric::runtime
