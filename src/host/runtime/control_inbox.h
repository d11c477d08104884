// Brings control messages to the machine's thread, and holds each for the delay of its path.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/io/counters.h"
#include "host/faults/injector.h"
#include "host/runtime/due_queue.h"
#include "host/runtime/mailbox.h"

namespace fabric::runtime {

class ControlInbox {
 public:
  ControlInbox(const Plant& plant, ProcessId self, FaultInjector& faults, Mailbox& mailbox);

  void take_edition(const Plant& plant);

  // For the network's thread.
  void accept(ProcessId from, TrueTime sent, std::string message);

  void accept_detoured(ProcessId from, std::string message);  // for the machine's
  void deliver(TrueTime now, const std::function<LocalTime()>& local, Machine& machine);
  TrueTime wake_by() const { return held_.next_due(); }
  void count(const CounterSink& sink) const;

 private:
  struct Message {
    ProcessId from = 0;
    std::string bytes;
    bool detoured = false;

    std::size_t weight() const { return sizeof(Message) + bytes.size(); }
  };

  struct Sender {
    std::atomic<bool> same_host;
    std::atomic<Nanos> least_delay;  // Nanos::max() before its first message
  };

  void hold(TrueTime sent, Message message);

  ProcessId self_;
  FaultInjector& faults_;
  Mailbox& mailbox_;
  DueQueue<Message> held_;
  std::vector<Sender> senders_;  // by process, with room for any that are added
  std::atomic<std::size_t> weight_ = 0;
  std::atomic<std::uint64_t> overflowed_ = 0;
  std::uint64_t cut_off_ = 0;
};

}  // namespace fabric::runtime
