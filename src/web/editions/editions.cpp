#include "web/editions/editions.h"

#include <spdlog/spdlog.h>

#include "plant/change.h"

namespace fabric::editions {

Editions::Editions(const Plant& first, ProcessId self, Io& io, Hooks hooks)
    : self_(self), io_(io), hooks_(std::move(hooks)), latest_(std::shared_ptr<void>(), &first) {}

std::shared_ptr<const Plant> Editions::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void Editions::offer(std::string record) {
  if (std::exchange(busy_, true)) return;
  const auto built = std::make_shared<Built>();
  io_.aside(
      [this, built, record = std::move(record)] {
        // A replica that was off during a restart still offers the edition that this ended.
        if (!hooks_.last_restart || made_in(record) >= hooks_.last_restart()) *built = build(record);
      },
      [this, built](LocalTime now) {
        busy_ = false;
        take_up(now, std::move(*built));
      });
}

void Editions::adopt(LocalTime now, const std::string& record) { take_up(now, build(record)); }

Editions::Built Editions::build(const std::string& record) try {
  const std::shared_ptr<const Plant> running = latest();
  const std::vector<std::uint64_t> digests = digests_in(record);
  if (digests.size() <= running->edition.digests.size()) return {};  // every replica offers it
  if (!follows(digests, running->edition))
    return {.failure = "this process was started from a plant file that the plant never ran"};
  const std::shared_ptr<Plant> plant = drafts_.take(record, running->edition.seed);
  plant->edition.port_offsets = running->edition.port_offsets;
  if (hooks_.finish) hooks_.finish(*plant);
  if (steps_.prepare) steps_.prepare(*plant);
  return {plant};
} catch (const std::exception& error) {
  return {.failure = error.what()};
}

void Editions::take_up(LocalTime now, Built built) {
  const bool removed = built.plant && built.plant->processes[self_].removed;
  try {
    if (built.plant && !removed) io_.take_edition(*built.plant);
  } catch (const std::exception& error) {
    built = {.failure = error.what()};
  }
  if (!built.failure.empty() && std::exchange(last_failure_, built.failure) != built.failure)
    spdlog::error("cannot take up the changed plant: {}", built.failure);
  if (built.plant && hooks_.keep) keep(built.plant);
  if (built.plant || !built.failure.empty()) {
    for (auto& done : std::exchange(awaiting_next_, {}))
      built.plant ? once_kept(false, std::move(done)) : done(built.failure);
  }
  if (!built.plant) return;

  if (removed) {
    busy_ = true;
    spdlog::info("edition {} of the plant removes this process", built.plant->edition.number());
    if (steps_.leave) steps_.leave(now, *built.plant);
    if (hooks_.on_removed) hooks_.on_removed();
    return;
  }
  steps_.take_up(now, *built.plant);
  spdlog::info("runs edition {} of the plant", built.plant->edition.number());
  {
    const std::lock_guard lock(mutex_);
    latest_.swap(built.plant);
  }
  clear_away(std::move(built.plant));
}

// What is done aside is done in order.
void Editions::once_kept(bool next, Kept done) {
  if (!hooks_.keep) return done({});
  if (next) return awaiting_next_.push_back(std::move(done));
  io_.aside([this, done = std::move(done)] { done(write_unkept()); }, {});
}

// Without it a restart begins with an earlier edition, so it is tried until it succeeds. Null is such a
// retry.
void Editions::keep(std::shared_ptr<const Plant> plant) {
  const auto failed = std::make_shared<bool>();
  io_.aside(
      [this, failed, plant = std::move(plant)] {
        if (plant) unkept_ = plant;
        const std::string failure = write_unkept();
        *failed = !failure.empty();
        if (*failed && plant) spdlog::warn("cannot keep the changed plant on disk: {}", failure);
      },
      [this, failed](LocalTime) {
        if (*failed && hooks_.in_a_while) hooks_.in_a_while([this] { keep(nullptr); });
      });
}

std::string Editions::write_unkept() try {
  if (unkept_) hooks_.keep(*unkept_);
  unkept_.reset();
  return {};
} catch (const std::exception& error) {
  return error.what();
}

// Freeing a large plant takes milliseconds, as does unmapping a large ring.
void Editions::clear_away(std::shared_ptr<const Plant> before) {
  io_.aside(
      [this, before = std::move(before), after = latest_] {
        for (const DestinationId id : before->processes[self_].destinations) {
          if (after->destinations[id].removed && id >= after->edition.first.destinations)
            io_.drop_added_ring(id);
        }
      },
      {});
  if (hooks_.tidy) io_.aside(hooks_.tidy, {});
}

}  // namespace fabric::editions
