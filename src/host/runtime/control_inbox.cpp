#include "host/runtime/control_inbox.h"

#include "base/io/detour.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {
namespace {

constexpr std::size_t kMaxWeight = 128 << 20;

}  // namespace

ControlInbox::ControlInbox(const Plant& plant, ProcessId self, FaultInjector& faults, Mailbox& mailbox)
    : self_(self), faults_(faults), mailbox_(mailbox), senders_(kMaxProcesses) {
  take_edition(plant);
}

void ControlInbox::take_edition(const Plant& plant) {
  for (ProcessId id = 0; id < std::min(senders_.size(), plant.processes.size()); ++id) {
    const Process& sender = plant.processes[id];
    senders_[id].same_host = !sender.removed && sender.host == plant.processes[self_].host;
    senders_[id].least_delay = Nanos::max();
  }
}

void ControlInbox::accept(ProcessId from, TrueTime sent, std::string message) {
  if (weight_ > kMaxWeight) {
    ++overflowed_;
    return;
  }
  // Counting from the sending hides the hops between threads inside the injected delay. Another host's true
  // time cannot be compared with ours.
  const TrueTime now = true_now();
  sent = senders_[from].same_host ? std::clamp(sent, TrueTime{}, now) : now;

  // Usually the machine's next tick comes before the message can be due, and it need not be woken.
  const Nanos least = senders_[from].least_delay;
  Message arrived{from, std::move(message)};
  weight_ += arrived.weight();
  mailbox_.post(
      [this, sent, arrived = std::move(arrived)](LocalTime) mutable { hold(sent, std::move(arrived)); },
      least == Nanos::max() ? sent : sent + least);
}

void ControlInbox::accept_detoured(ProcessId from, std::string message) {
  if (weight_ > kMaxWeight) {
    ++overflowed_;
    return;
  }
  Message arrived{from, std::move(message), true};
  weight_ += arrived.weight();
  hold(true_now(), std::move(arrived));
}

void ControlInbox::hold(TrueTime sent, Message message) {
  const std::optional<ControlPassage> passage =
      message.detoured ? faults_.pass_detoured(message.from, sent) : faults_.pass_control(message.from, sent);
  if (!passage) {
    weight_ -= message.weight();
    ++cut_off_;
    return;
  }
  std::atomic<Nanos>& least = senders_[message.from].least_delay;
  if (!message.detoured) least = std::min(least.load(), passage->at - sent);
  if (passage->again_at) {
    weight_ += message.weight();
    held_.push(*passage->again_at, message);
  }
  held_.push(passage->at, std::move(message));
}

void ControlInbox::deliver(TrueTime now, const std::function<LocalTime()>& local, Machine& machine) {
  held_.release(now, [&](TrueTime, const Message& message) {
    weight_ -= message.weight();
    if (Detour* detour = machine.detour(); detour != nullptr && !message.detoured)
      detour->note_way(message.from, false);
    machine.on_control(local(), message.from, message.bytes);
  });
}

void ControlInbox::count(const CounterSink& sink) const {
  sink("control_messages_without_memory", overflowed_);
  sink("control_messages_lost_by_injection", cut_off_);
}

}  // namespace fabric::runtime
