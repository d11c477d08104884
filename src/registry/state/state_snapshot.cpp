// The state as pieces of a snapshot, and back.
#include "control/codec.h"
#include "control/digest.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kCatalogBytesPerPiece = 64'000;
constexpr std::size_t kItemsPerPiece = 2'000;  // timelines, takes, routes and stubs
constexpr std::size_t kBytesPerItem = 20;

void write_unsent(const Timeline& timeline, pb::Piece& piece) {
  if (timeline.last_salvo == 0 && !timeline.failed) return;
  pb::Unsent& unsent = *piece.add_unsent();
  unsent.set_timeline(piece.timelines_size() - 1);
  if (timeline.failed) unsent.set_failed_on(timeline.failed_on.value);
  unsent.set_last_salvo(timeline.last_salvo);
  append_flows(*unsent.mutable_before_last(), timeline.before_last);
  encode(timeline.tags_before_last, *unsent.mutable_tags_before_last());
}

std::vector<Timeline> read_timelines(const pb::Piece& piece) {
  std::vector<Timeline> timelines;
  for (const pb::Timeline& timeline : piece.timelines()) timelines.push_back(decode(timeline));
  for (const pb::Unsent& unsent : piece.unsent()) {
    if (unsent.timeline() >= timelines.size()) throw FormatError();
    Timeline& timeline = timelines[unsent.timeline()];
    timeline.failed_on = decode_frame(unsent.failed_on());
    timeline.last_salvo = unsent.last_salvo();
    timeline.before_last = decode_flows(unsent.before_last());
    timeline.tags_before_last = decode(unsent.tags_before_last());
  }
  return timelines;
}

struct Writer {
  pb::Piece head;
  std::shared_ptr<const Catalog> catalog;
  Timelines timelines;
  History::Records records;
  History::Stubs stubs;
  std::vector<SettingPtr> settings;
  Library::Salvos saved;
  Bookings bookings;
  Overrides overrides;
  ThirdPartyLocks locks;
  std::shared_ptr<const NumberedNames> numbered;
  std::size_t names_written = 0;
  std::set<SalvoKey> lasts;  // of each user
  std::string catalog_bytes;
  std::size_t catalog_written = 0;
  bool begun = false;

  std::optional<std::string> operator()() {
    if (!std::exchange(begun, true)) {
      catalog_bytes = catalog->bytes();
      return head.SerializeAsString();
    }
    pb::Piece piece;
    piece.set_catalog(catalog_bytes.substr(catalog_written, kCatalogBytesPerPiece));
    catalog_written += piece.catalog().size();
    for (std::size_t items = 0; piece.catalog().empty() && items < kItemsPerPiece;) {
      const std::size_t added = add_next(piece);
      if (added == 0) break;
      items += added;
    }
    if (piece.ByteSizeLong() == 0) return std::nullopt;
    return piece.SerializeAsString();
  }

  std::size_t add_next(pb::Piece& piece) {
    if (timelines.size() > 0) {
      const auto timeline = timelines[timelines.first()];
      encode(timelines.first(), *timeline, *piece.add_timelines());
      write_unsent(*timeline, piece);
      timelines.pop_front();
      return 1 + timeline->takes.size() + timeline->withdrawn.size() +
             (timeline->lock ? timeline->lock->ByteSizeLong() / kBytesPerItem : 0);
    }
    if (records.size() > 0) {
      const auto record = records[records.first()];
      pb::Record& out = *piece.add_records();
      out.set_content(record->content);
      out.set_entry(record->entry);
      encode(record->result, *out.mutable_result());
      out.mutable_locks()->Add(record->locks.begin(), record->locks.end());
      out.set_closes_whole(record->closes_whole);
      out.set_turn(record->turn);
      out.set_aside(record->aside);
      out.set_cancelled(record->cancelled);
      out.set_lost_entry(record->lost_entry);
      out.set_cancelled_by(record->cancelled_by);
      out.set_last_of_user(lasts.contains(record->key));
      for (const auto& [destination, cause] : record->closed_by) {
        out.add_closing(destination);
        out.add_closed_by(cause);
      }
      records.pop_front();
      return 1 + out.ByteSizeLong() / kBytesPerItem;
    }
    if (!settings.empty()) {
      const pb::Setting& setting = *piece.add_settings() = *settings.back();
      settings.pop_back();
      return 1 + setting.ByteSizeLong() / kBytesPerItem;
    }
    if (!saved.empty()) {
      const pb::Saved& salvo = *piece.add_saved() = *saved.extract(saved.begin()).mapped();
      return 1 + salvo.ByteSizeLong() / kBytesPerItem;
    }
    if (!bookings.empty()) {
      const pb::Booking& booking = *piece.add_bookings() = *bookings.extract(bookings.begin()).mapped();
      return 1 + booking.ByteSizeLong() / kBytesPerItem;
    }
    if (overrides.size() > 0) {
      const pb::Override& override = *piece.add_overrides() = *overrides[overrides.first()];
      overrides.pop_front();
      return 1 + override.ByteSizeLong() / kBytesPerItem;
    }
    if (!locks.empty()) {
      const auto& lock = *piece.add_third_party_locks() = *locks.extract(locks.begin()).mapped();
      return 1 + lock.ByteSizeLong() / kBytesPerItem;
    }
    if (const std::size_t sources = numbered->sources.size();
        names_written < sources + numbered->destinations.size()) {
      const bool is_source = names_written < sources;
      const std::string& name =
          is_source ? numbered->sources[names_written] : numbered->destinations[names_written - sources];
      is_source ? piece.add_numbered_sources(name) : piece.add_numbered_destinations(name);
      ++names_written;
      return 1 + name.size() / kBytesPerItem;
    }
    if (stubs.size() == 0) return 0;
    const Stub& stub = stubs[stubs.first()];
    piece.add_stub_keys(stub.key);
    piece.add_stub_contents(stub.content);
    piece.add_stub_frames(stub.frame.value);
    piece.add_stub_accepted(stub.accepted);
    piece.add_stub_cancelled(stub.cancelled);
    stubs.pop_front();
    return 1;
  }
};

void read_history(const pb::Piece& piece, History& history, std::set<SalvoKey>& closing) {
  for (const pb::Record& stored : piece.records()) {
    if (stored.closing_size() != stored.closed_by_size()) throw FormatError();
    Record record{digest(stored.result().id()), stored.content(), stored.entry(), decode(stored.result())};
    record.locks.assign(stored.locks().begin(), stored.locks().end());
    for (int i = 0; i < stored.closing_size(); ++i) record.closed_by[stored.closing(i)] = stored.closed_by(i);
    record.closes_whole = stored.closes_whole();
    if (!record.closed_by.empty()) closing.insert(record.key);
    record.turn = stored.turn();
    record.aside = stored.aside();
    record.cancelled = stored.cancelled();
    record.lost_entry = stored.lost_entry();
    record.cancelled_by = stored.cancelled_by();
    history.put(std::move(record), stored.turn() == 0 || stored.last_of_user());
  }
  const int stubs = piece.stub_keys_size();
  if (piece.stub_contents_size() != stubs || piece.stub_frames_size() != stubs ||
      piece.stub_accepted_size() != stubs) {
    throw FormatError();
  }
  for (int i = 0; i < stubs; ++i) {
    history.add({piece.stub_keys(i), piece.stub_contents(i), decode_frame(piece.stub_frames(i)),
                 piece.stub_accepted(i), i < piece.stub_cancelled_size() && piece.stub_cancelled(i)});
  }
}

}  // namespace

log::SnapshotPieces State::snapshot() {
  Writer writer{.catalog = schedule_.catalog(),
                .timelines = schedule_.freeze(),
                .settings = settings_.all(),
                .saved = library_->salvos(),
                .bookings = *bookings_,
                .overrides = overrides_.freeze(),
                .locks = *third_party_locks_,
                .numbered = numbered_};
  std::tie(writer.records, writer.stubs) = history_.freeze();
  writer.lasts = history_.last_of_each_user();
  writer.head.set_format(kStoredFormat);
  writer.head.set_revision(revision_);
  writer.head.set_lineage(lineage_);
  if (naming_.file() != 0) *writer.head.mutable_naming() = naming_;
  if (users_->version() != 0) *writer.head.mutable_users() = *users_;
  writer.head.set_drains_revision(drains_->revision);
  if (!drains_->names.empty() && drains_->last_drain != drains_->revision)
    writer.head.set_last_drain(drains_->last_drain);
  for (const std::string& name : drains_->names) writer.head.add_drained(name);
  for (const auto& [name, node] : unadopted_) *writer.head.add_unadopted() = node;
  return writer;
}

void State::restore(std::span<const std::string> pieces) {
  State state(limits_);
  std::string catalog;
  Library library;
  Bookings bookings;
  NumberedNames numbered;
  ThirdPartyLocks locks;
  for (const std::string& bytes : pieces) {
    pb::Piece piece;
    if (!piece.ParseFromString(bytes)) throw FormatError();
    if (&bytes == pieces.data()) {
      if (!is_live_format(piece.format())) throw FormatError();
      state.revision_ = piece.revision();
      state.lineage_ = piece.lineage();
      state.naming_ = piece.naming();
      state.users_ = std::make_shared<const pb::Users>(piece.users());
      for (const pb::Unadopted& node : piece.unadopted()) state.unadopted_[node.node()] = node;
      state.drains_ = std::make_shared<const Drains>(
          Drains{piece.drains_revision(),
                 {piece.drained().begin(), piece.drained().end()},
                 piece.has_last_drain() ? piece.last_drain() : piece.drains_revision()});
    }
    catalog += piece.catalog();
    for (Timeline& timeline : read_timelines(piece)) state.schedule_.append(std::move(timeline));
    for (const pb::Saved& saved : piece.saved()) library.put(saved);
    for (const pb::Booking& each : piece.bookings())
      bookings[each.name()] = std::make_shared<const pb::Booking>(each);
    for (const pb::Override& each : piece.overrides())
      state.overrides_.push_back(std::make_shared<const pb::Override>(each));
    for (const pb::ThirdPartyLock& each : piece.third_party_locks())
      locks[each.id()] = std::make_shared<const pb::ThirdPartyLock>(each);
    std::ranges::copy(piece.numbered_sources(), std::back_inserter(numbered.sources));
    std::ranges::copy(piece.numbered_destinations(), std::back_inserter(numbered.destinations));
    read_history(piece, state.history_, state.closing_);
    for (const pb::Setting& setting : piece.settings()) state.settings_.put(setting);
  }
  state.schedule_.set_catalog(catalog);
  state.set_library(std::move(library));
  state.set_bookings(std::move(bookings));
  state.set_locks(std::move(locks));
  state.set_numbered(std::move(numbered));

  if (std::cmp_not_equal(state.destinations(), state.catalog().destinations_size())) throw FormatError();
  for (int id = 0; id < state.catalog().destinations_size(); ++id) {
    if (!fits(state.timeline(id), state.catalog().destinations(id).flows_size(), state.flows()))
      throw FormatError();
  }
  *this = std::move(state);
}

}  // namespace fabric::registry
