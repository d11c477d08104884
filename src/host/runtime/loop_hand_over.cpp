// The loop's part in a hand-over (app/roles/hand_over.h).
#include <sys/prctl.h>

#include <sstream>

#include "host/runtime/loop.h"
#include "host/runtime/shared_memory.h"
#include "host/runtime/tenure.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {

// It has no CPU of its own yet, and a lower priority than the process that plays.
void Loop::rehearse(Machine& machine) {
  prctl(PR_SET_TIMERSLACK, 1);
  Sleep plan;
  while (running_) {
    plan_sleep(step(machine, true), plan);
    if (!rehearsing_) return;
    sleep(plan);
  }
}

void Loop::interpose(std::shared_ptr<Machine> front) {
  front_ = std::move(front);
  links_.open_pipes(!front_);
}

void Loop::set_on_air(bool on) {
  tenure::set_on_air(on);
  if (on && rehearsing_.exchange(false)) network_.set_dialling(true);
}

// RTP outputs may still be sending from a stand-in after the ring has replaced it, so it is kept.
MutableBytes Loop::open_ring_named(const std::string& name, std::size_t size,
                                   std::unique_ptr<Mapping>& ring) {
  if (!ring || ring->bytes().size() != size)
    ring = rehearsing_ ? share_ring(dir_, name, size) : open_ring(dir_, name, size);
  if (!rehearsing_) return ring->bytes();
  std::unique_ptr<Mapping>& stand_in = stand_ins_[name];
  if (!stand_in) stand_in = std::make_unique<Mapping>(size, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  return stand_in->bytes();
}

void Loop::drop_stand_ins() {
  const std::lock_guard lock(added_rings_mutex_);
  stand_ins_.clear();
}

std::string Loop::write_hand_over() {
  const TrueTime now = true_now();
  std::ostringstream out;
  out << epoch_ns(now) << ' ' << epoch_ns(oscillator_.read(now)) << ' ' << links_.receiving_sockets();
  for (PortId port = 0; port < links_.port_count(); ++port) {
    if (security::Tunnel* tunnel = links_.tunnel(port)) tunnel->save(out);
  }
  for (const security::Seal& seal : links_.seals()) seal.save(out);
  if (!links_.seals().empty()) out << ' ' << links_.seals().front().key_mark();
  return out.str();
}

std::string Loop::inherit(const std::string& handed) {
  std::istringstream in(handed);
  std::int64_t time = 0;
  std::int64_t reading = 0;
  std::size_t sockets = 0;
  in >> time >> reading >> sockets;
  if (sockets != links_.receiving_sockets())
    return "the successor would share its ports among other sockets: net.core.rmem_max has changed";
  if (epoch_ns(oscillator_.read(TrueTime{Nanos{time}})) != reading)
    return "the successor's simulated oscillator differs: it has another --seed, or the node's was given a "
           "fault";
  for (PortId port = 0; port < links_.port_count(); ++port) {
    if (security::Tunnel* tunnel = links_.tunnel(port)) tunnel->restore(true_now(), in);
  }
  for (security::Seal& seal : links_.seals()) seal.restore(in);
  if (std::uint64_t mark = 0;
      !links_.seals().empty() && in >> mark && mark != links_.seals().front().key_mark())
    return "the successor has another link.key than the running node, so its neighbours would not hear it";
  return in && in.eof() ? "" : "only one of the two processes has credentials";
}

}  // namespace fabric::runtime
