// Tells the replicas that a process is alive.
#pragma once

#include "control/channel.h"
#include "control/contacts.h"

namespace fabric {

// For routers and replicas. A node's Agent reports for it.
class Heartbeat {
 public:
  Heartbeat(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  void take_edition(const Plant& plant);
  std::function<void(const std::string& record)> on_edition;  // when a replica offers a later one
  std::function<void(LocalTime now, const pb::HeadStart&)> on_head_start;

  std::function<void(LocalTime now, const pb::Standby&)> on_standby;

  std::function<void(pb::Report&)> add_to_report;

  void report_stalls(const Stalls& stalls) { contacts_.report_stalls(stalls); }

  void on_control(LocalTime now, ProcessId from, std::string_view message);
  LocalTime poll(LocalTime now);

  // Replicas tell each other this, since only one that knows plant time can name a frame.
  void set_locked(bool locked);
  void set_stored(std::optional<std::uint64_t> revision,
                  const std::vector<ProcessId>& unheard);  // see Report
  const Contacts& contacts() const { return contacts_; }

  // For routers. Nothing until a replica has said.
  std::optional<bool> drained() const { return drained_; }
  void set_emptied(bool emptied);
  void set_standby(std::uint64_t digest);

  // For border routers. Both lists are sorted.
  std::vector<FlowId> absent_exports(LocalTime now) const;  // by any replica's recent word
  void set_absent_imports(const std::vector<FlowId>& flows);

 private:
  const Plant* plant_;
  Channel channel_;
  Contacts contacts_;
  bool locked_ = false;
  std::optional<std::uint64_t> stored_;
  std::vector<ProcessId> unheard_;
  std::optional<bool> drained_;
  std::pair<std::uint64_t, std::uint64_t> drained_as_of_;  // epoch and revision
  bool emptied_ = false;
  std::uint64_t standby_ = 0;
  std::map<ProcessId, std::pair<LocalTime, std::vector<FlowId>>> absent_exports_;  // by replica
  std::vector<FlowId> absent_imports_;
};

}  // namespace fabric
