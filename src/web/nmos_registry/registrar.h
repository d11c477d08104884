// One replica's side of the NMOS registry. It lives on the machine's thread, where it parses no resource and
// answers no query: the QueryService does that, from a copy that this keeps current.
#pragma once

#include "registry/core/registry.h"
#include "web/nmos_registry/dispatcher.h"
#include "web/nmos_registry/group_watch.h"
#include "web/nmos_registry/leases.h"
#include "web/nmos_registry/node_watch.h"
#include "web/nmos_registry/query_service.h"
#include "web/nmos_registry/sender_watch.h"

namespace fabric::nmos {

class Registrar final : public registry::Annex {
 public:
  // `own_access` opens the web servers of the plant's nodes.
  Registrar(Registry& registry, LocalTime now, UrlOf url_of, http::Access own_access);
  ~Registrar() override { context_.annex = nullptr; }

  void take_edition();  // after the registry

  bool owns(std::string_view id) const { return first_resources_.owns(id); }
  const std::string& url() const { return url_; }

  // Any thread may call these four. `done` runs on the machine's thread, and `work` on the service's.
  void change(stored::Change change, OnVerdict done);
  void find(Kind kind, Minor minor, std::string id, OnVerdict done);
  void health(Minor minor, std::string node, bool beat, std::string device,
              std::function<void(const Verdict&, PlantTime heard)> done);
  void consult(QueryService::Work work, OnVerdict refuse);

  void apply(const registry::Applied& applied) override;
  log::SnapshotPieces snapshot() override { return ledger_.snapshot(); }
  void restore(std::span<const std::string> pieces) override;
  void on_message(std::string_view message) override;
  SteadyTime poll() override;
  void count(const CounterSink& sink) const override;
  std::optional<registry::Relay> check(const RouteRequest& route, bool force) const override;
  std::string undo(SalvoKey salvo, RouteRequest& route) const override;
  bool borrows(FlowId spare) const override;
  void tell_groups(ProcessId node, pb::Grant& grant) override { groups_.tell(node, grant); }
  std::string check_groups(const SettingChange& change) override;
  std::vector<std::string> salvage(const registry::State& state) const override;
  std::optional<pb::ThirdPartyTarget> find_target(const std::string& name) const override;
  ListThirdParties freeze_destinations() override;

 private:
  void on_machine(std::function<void()> task);
  void look_up(Kind kind, Minor minor, std::string id, OnVerdict done);
  void apply_batch(const pb::Entry& entry);
  void apply_orders(const pb::SalvoEntry& salvo);
  void on_change(const Record& record, bool gone);
  void renew_lease(const std::string& node);
  void hear(const std::string& node);
  void claim(const stored::Resource& node, const std::string& device);
  void watch_quorum();
  void tell_others();
  void collect();
  void finish_removals();
  void describe(const OnVerdict& done);
  void brief_library();

  Registry& registry_;
  registry::Context& context_;
  const Resources first_resources_;  // for other threads
  std::shared_ptr<const OwnNames> names_ = std::make_shared<OwnNames>(first_resources_);
  const std::string url_;
  Ledger ledger_;
  Outbox outbox_;
  Dispatcher dispatcher_;
  SenderWatch senders_{context_, ledger_, outbox_};
  NodeWatch nodes_{context_, ledger_, outbox_};
  GroupWatch groups_{context_};

  Leases leases_;
  std::set<std::string> untold_;  // heard here since the other replicas were last told
  std::set<std::string> collecting_;
  SteadyTime next_round_;
  SteadyTime last_quorum_;
  std::uint64_t collected_ = 0;

  std::unique_ptr<QueryService> query_service_;  // from the first query on
  News news_;
  Stamp briefed_ = 0;       // the description that the service has, or 0 if it needs everything again
  KeptSubscriptions told_;  // as the service has them
  bool described_ = false;
  bool describing_ = false;
};

}  // namespace fabric::nmos
