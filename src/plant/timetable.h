// When live media moves. Plant time is cut into slots, and every process sends once in each, at a phase that
// follows its upstream neighbours', so that a hop adds a fraction of a slot and not a whole one.
#pragma once

#include <span>

#include "plant/plant.h"

namespace fabric {

// A source that asks after its clock this often sees any step that lasts as long.
inline constexpr Nanos kLongestBeat = 4ms;

// Slots count from just after a frame's end, so that the frame has plainly ended by every clock.
inline constexpr Nanos kSlotMargin = 150us;

// Instants at a steady rate in plant time.
struct Grid {
  Rate rate;
  Nanos phase{0};

  std::int64_t count_at(PlantTime time) const { return frame_at(time - phase, rate).value; }
  PlantTime time_of(std::int64_t count) const { return frame_start({count}, rate) + phase; }
  PlantTime latest_by(PlantTime time) const { return time_of(count_at(time)); }
  PlantTime next_after(PlantTime time) const { return time_of(count_at(time) + 1); }
  Grid divided(std::int64_t parts) const { return {{rate.num * parts, rate.den}, phase}; }
};

// The slot of a plant that states no tick: the part of a house frame that is nearest to 10 ms.
Nanos choose_tick(const Plant& plant);

// When a process with this phase sends. Slot 0 starts at the epoch, as frame 0 does.
Grid slots_at(const Plant& plant, Nanos phase);

// Clocks that routes depend on wake on beats: the longest equal parts of a slot within kLongestBeat.
std::int64_t beats_per_slot(const Plant& plant);
inline Nanos beat_period(const Plant& plant) { return plant.tick / beats_per_slot(plant); }

// A router's beats follow its sources', so that it answers each of their exchanges before the next.
Grid beats_of(const Plant& plant, ProcessId process);

// How long before its own slot a process expects a neighbour's to have come in.
Nanos handling_time(const Plant& plant);

// Sets every Process::slot_phase. A source's is one beat, in which it has its clock confirmed. A router's
// follows the latest of the neighbours that most of its media should come from.
// Each of `borders`, where a tie line leaves, counts as a destination.
void set_slot_phases(Plant& plant, std::span<const ProcessId> borders = {});

// The slot in which the router at `port` has all that its neighbour sent in slot 0, or would have had.
std::int64_t slots_behind(const Plant& plant, ProcessId self, const Port& port);

// From a neighbour's slot until this process sends that media on, or at a node has it.
Nanos slot_hop(const Plant& plant, ProcessId self, const Port& port);

// From a source node's slot until what it sent has come to the start of `path` (as Paths::path gives it).
Nanos slot_journey(const Plant& plant, std::span<const Port> path);

// The longest from the end of any frame until the source's slot that sends the last of it.
Nanos latest_departure(const Plant& plant, FlowId flow, bool two_clocks);

// By slots alone: the longest from the end of a frame at `rate` until all of it has come to the start of
// `path`, and on `two_clocks` confirmation that its clock had not stepped.
Nanos slot_transit(const Plant& plant, FlowId flow, Rate rate, bool two_clocks, std::span<const Port> path);

// The same, allowing for data, which leaves as its frame starts.
Nanos slot_arrival(const Plant& plant, FlowId flow, Rate rate, bool two_clocks, std::span<const Port> path);

// Whether slots would take more of the destination's slack than it should spend, so that the flow must be
// hurried. Slack is also what rides through stalls.
bool needs_hurry(const Plant& plant, const Destination& destination, FlowId flow, bool two_clocks,
                 std::span<const Port> path);

// From a frame's end, by when hurried media must come to the `unhurried` start of `path`, where it may just
// miss a slot.
Nanos time_to_reach_slots(const Plant& plant, const Destination& destination, FlowId flow, bool two_clocks,
                          std::span<const Port> unhurried, std::span<const Port> path);

// For a flow that needs hurrying: how many of the routers nearest to the destination can still leave it to
// their slots. Those are the ones that send to the most neighbours.
std::size_t unhurried_routers(const Plant& plant, const Destination& destination, FlowId flow,
                              bool two_clocks, std::span<const Port> path);

}  // namespace fabric
