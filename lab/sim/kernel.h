// A simulated router's kernel, which forwards big flows by the table and the code that a real one does.
#pragma once

#include <vector>

#include "base/io/io.h"
#include "base/wire/forwarding_table.h"

namespace fabric::lab {

class SimulatedKernel {
 public:
  struct Verdict {
    PortMask ports = 0;  // with none, the batch goes to the router as usual
    bool copy = false;
  };

  KernelOffer renew(TrueTime until, PortMask in, PortMask out) {
    lease_until_ = until;
    return {rows_.data(), in_ = in, out};
  }

  Verdict pass(TrueTime now, PortId from, Datagrams batch) {
    const auto size = static_cast<std::uint32_t>(batch.bytes.size());
    wire::TableWalk walk{batch.bytes.data(), 0, size,
                         batch.segment == 0 ? size : static_cast<std::uint32_t>(batch.segment)};
    if (now >= lease_until_ || (in_ & port_bit(from)) == 0 || wire::table_begin(&walk) == 0) return {};
    wire::TableRow& row = rows_[walk.stream % wire::kTableRows];
    __u64 route = row.route;
    if (wire::table_port(route) != from) return {};
    const PortMask ports = wire::table_pass(&row, &route, &walk, 1);
    return {ports, (route & wire::kRouteCopy) != 0};
  }

 private:
  std::vector<wire::TableRow> rows_ = std::vector<wire::TableRow>(wire::kTableRows);
  TrueTime lease_until_;
  PortMask in_ = 0;
};

}  // namespace fabric::lab
