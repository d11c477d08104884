// The registered resources, as the log's entries leave them. It is the same on every replica.
#pragma once

#include <set>
#include <unordered_map>

#include "control/timeline.h"
#include "registry/log/log.h"
#include "registry/state/paged.h"
#include "web/nmos_registry/former_labels.h"
#include "web/nmos_registry/kept_subscriptions.h"
#include "web/nmos_registry/routing.h"
#include "web/nmos_registry/schema.h"

namespace fabric::nmos {

using Record = std::shared_ptr<const stored::Resource>;
using OwnSender = std::shared_ptr<const stored::OwnSender>;

// The plant's own resources take their first stamps from this many, up to Contents::described.
inline constexpr Stamp kOwnStamps = 1 << 22;

struct LedgerLimits {
  std::size_t resources = 100'000;
  std::size_t bytes = 96 << 20;
};

// As HTTP would put it.
struct Verdict {
  int status = 200;
  std::string cause;
  Record record;  // as now held; with 409, the one in the way
};

inline constexpr int kStillLeaving = 202;  // of a removal that needs more entries

inline Verdict not_its_own() { return {403, "it was registered from another device, or with a token"}; }

// Whether a ledger can apply it.
bool is_sound(const stored::Change& change);
bool is_sound(const stored::Batch& batch);

// With `bearer`, an id, it stands for that one having had the label.
std::uint64_t label_key(Kind kind, const std::string& label, const std::string& bearer = "");

// Whether it is a former label, and not of the one with that id.
bool is_anothers(const FormerLabels& former, Kind kind, const std::string& label, const std::string& id);

// Null for a node of the plant that has been there ever since the plant was described.
const stored::Absence* find_absence(const stored::Head& head, const std::string& node);

class Ledger {
 public:
  // Cheap to freeze, for other threads.
  struct Contents {
    stored::Head head;
    registry::Paged<Record> records;  // with gaps
    registry::Paged<Stamp> switched;  // when each destination last changed, or 0; its levels count on from it
    registry::Paged<OwnSender> senders;  // by flow, with gaps
    FormerLabels former_labels;
  };

  // Told of each change: the record as it is now, or as it was if it is `gone`.
  using OnChange = std::function<void(const Record& record, bool gone)>;

  explicit Ledger(OnChange on_change, LedgerLimits limits = {})
      : on_change_(std::move(on_change)), limits_(limits) {}

  // One verdict for each change, or none if the batch was applied before.
  std::vector<Verdict> apply(stored::Batch& batch, Stamp time);

  void clear_alarm(const std::string& receiver);
  void add_order(const stored::Order& order);
  void withdraw_orders(SalvoKey salvo);
  void drop_orders(const std::function<bool(const stored::Order&)>& unwanted);

  // Once the plant is described, a switch gives the destination's receivers new stamps. Returns the first.
  Stamp note_switch(DestinationId destination, Stamp time);
  void forget_description();

  Contents freeze();
  log::SnapshotPieces snapshot();
  void restore(std::span<const std::string> pieces);
  Ledger unwatched_copy() const;  // whose changes are told to nobody
  Ledger orders_alone() const;    // as if every device had left

  const stored::Head& head() const { return contents_.head; }
  const KeptSubscriptions& subscriptions() const { return subscriptions_; }
  std::size_t size() const { return places_.size(); }
  bool empty() const { return places_.empty() && departed_.empty(); }
  OwnSender sender(FlowId flow) const {
    return flow < contents_.senders.size() ? contents_.senders[flow] : nullptr;
  }
  Stamp sender_version(FlowId flow) const { return sender(flow) ? sender(flow)->version() : 0; }
  bool is_news(const stored::OwnSender& told) const;
  Record find(const std::string& id) const;
  Verdict look_up(Kind kind, Minor minor, const std::string& id) const;
  Record node_of(Record record) const;

  // Whether a device, if one is named, reaches for what another owns. A node with no owner was registered
  // without credentials, or before 0.3.0.
  bool trespasses(const std::string& device, const std::string& id) const;
  bool trespasses(const stored::Change& change) const;

  // By id, or by a label that no other of that kind has, or else by the only one that differs from it in case
  // or accents, unless the name is or was only another's label. Senders and receivers only.
  Record named(Kind kind, const std::string& name) const;
  bool knows_label(Kind kind, const std::string& label) const;  // exactly, now or formerly

  // Whether some receiver plays a spare input's sender, or has a take waiting for it.
  bool borrows(const std::string& sender, Stamp now) const;

  const std::set<std::string>& awaiting_orders() const { return awaiting_orders_; }
  const std::set<std::string>& leaving() const { return leaving_; }

  // Receivers that have left with a take waiting, an alarm or a spare input. Each has only its id, label,
  // essence and routing.
  std::vector<Record> departed() const;
  Record find_or_departed(const std::string& id) const;

 private:
  using Labels = std::set<std::tuple<Kind, std::string, std::string>>;  // and ids

  struct Place {
    std::size_t slot = 0;
    std::set<std::string> children;
  };

  bool is_new(const stored::Batch& batch);
  Verdict apply(stored::Change& change, Stamp time);
  Verdict put(stored::Resource resource, Stamp time);
  Verdict remove(const stored::Change& change, Stamp time);
  void drop(const Record& held, bool keeps_orders, Stamp time);  // with all that is under it
  std::size_t size_of_family(const Record& head) const;
  bool is_leaving(Record record) const;  // or is under one that is
  Verdict subscribe(const stored::Subscription& subscription);
  void keep_departed(const stored::Resource& receiver);
  void describe(std::uint64_t description, Stamp time);
  void note_absence(const stored::Absence& news, Stamp time);
  static std::uint64_t order_of(const stored::OwnSender::Picture& picture) {
    return picture.revision() + picture.since();
  }
  std::uint64_t picture_order(FlowId flow) const {
    return sender(flow) ? order_of(sender(flow)->picture()) : 0;
  }
  void note_sender(const stored::OwnSender& told, Stamp time);
  void keep_sender(stored::OwnSender sender);
  void deliver(const stored::Delivery& delivery);
  void note_node_restart(const Record& node, Stamp time);
  std::vector<Record> family_of(const Record& head) const;  // parents first
  void change_receiver(const std::string& id, const std::function<void(stored::Resource&)>& change);
  void change_routing(const std::string& receiver, const std::function<void(stored::Routing&)>& change);

  bool is_borne(Kind kind, const std::string& label) const;
  Record only_with(const Labels& labels, Kind kind, const std::string& label) const;
  Stamp take_stamps(Stamp time, Stamp count);
  void store(const Record& record);
  void erase(const Record& record);
  void tally(const stored::Resource& resource, bool held);

  OnChange on_change_;
  LedgerLimits limits_;
  Contents contents_;
  KeptSubscriptions subscriptions_;
  std::unordered_map<std::string, Place> places_;
  std::vector<std::size_t> gaps_;
  Labels labels_;
  Labels folded_labels_;
  std::set<std::pair<std::string, std::string>> listeners_;  // senders, each with a receiver that may want it
  std::set<std::string> awaiting_orders_;
  std::set<std::string> leaving_;
  std::map<std::string, Record> departed_;
  std::size_t bytes_ = 0;
};

}  // namespace fabric::nmos
