// A batch of NMOS changes from another replica. No device's change touches a node that another owns, and what
// is left comes back from a snapshot.
#include <cassert>

#include "web/nmos_registry/ledger.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric::nmos;
  stored::Batch batch;
  if (!batch.ParseFromArray(data, static_cast<int>(size)) || !is_sound(batch)) return -1;
  std::string device;
  Ledger ledger([&](const Record& record, bool) {
    const Record node = ledger.node_of(record);
    assert(device.empty() || !node || node->owner().empty() || node->owner() == device);
  });
  stored::Batch one;
  for (const stored::Change& change : batch.changes()) {
    device = change.device();
    one.set_number(one.number() + 1);
    one.clear_changes();
    *one.add_changes() = change;
    if (!device.empty() && change.has_put()) one.mutable_changes(0)->mutable_put()->set_owner(device);
    ledger.apply(one, 1'000);
  }
  std::vector<std::string> pieces;
  for (const auto next = ledger.snapshot(); auto piece = next();) pieces.push_back(*piece);
  Ledger restored([](const Record&, bool) {});
  restored.restore(pieces);
  assert(restored.size() == ledger.size());
  return 0;
}
