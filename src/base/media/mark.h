// What an output says about itself. The numbers are part of the ring's format.
#pragma once

#include <cstdint>
#include <string_view>

namespace fabric {

// Why a level is black, silent or empty.
enum class Mark : std::uint8_t {
  none = 0,
  unrouted = 1,           // nothing is routed to this level
  no_routes_yet = 2,      // the node has started, and the registry has not yet given it its routes
  missing = 3,            // no packet of the frame came in time
  incomplete = 4,         // some did not
  clock_unconfirmed = 5,  // it is from another clock, which was not confirmed in time
  clock_bound = 6,        // it is from another clock, and the bounds do not prove one sample
  out_of_step = 7,        // it is a foreign stream, which its timestamps put out of step with the picture
  other_stream = 8,       // its spare input carried another stream than the one that its route names
  oversized = 9,          // it is compressed, and the level has no room for this frame
  no_such_channels = 10,  // since a change to the plant, its flow's channels do not fill it
  shed = 11,              // its node has given it up, for want of CPU time
};
inline constexpr Mark kLastMark = Mark::shed;

constexpr std::string_view describe(Mark mark) {
  constexpr std::string_view kTexts[] = {"",
                                         "nothing is routed",
                                         "waiting for routes from the registry",
                                         "no media arrived in time",
                                         "packets were lost or late",
                                         "its clock was not confirmed in time",
                                         "the clocks' bounds are wider than one sample",
                                         "it is out of step with another foreign stream",
                                         "its input has another stream than the one that was routed",
                                         "its frames are larger than the destination's max_bit_rate allows",
                                         "its source's channels no longer fit it",
                                         "it is shed, since its node has no CPU time for all its outputs"};
  return kTexts[static_cast<std::size_t>(mark)];
}

// Of the unmarked levels of one frame.
enum class Alignment : std::uint8_t { none = 0, proven = 1, assumed = 2, bounded = 3, unaligned = 4 };

// How many planes deliver a flow.
enum class Protection : std::uint8_t { none, single, both };

}  // namespace fabric
