// Which channels of a flow a level plays, and how people write them: "cam@3-4".
#pragma once

#include "plant/plant.h"

namespace fabric {

// Those that the route names, or else the level's `pick` if the flow has those, or else all. None if they
// are not there, or do not fill the level.
std::optional<ChannelRange> channels_played(const Format& flow, std::optional<ChannelRange> named,
                                            const Level& level);

// Whether a level can play a route's flow. Sound of either depth will do.
bool can_play(const Plant& plant, FlowId routed, const Level& level);

// If it cannot, for people.
std::string describe_misfit(const Plant& plant, FlowId routed, const Level& level);

// "3" or "3-4", counted from 1.
std::optional<ChannelRange> parse_channels(std::string_view text);

// Takes "@3-4" off the end of a name, if it ends so.
std::optional<ChannelRange> strip_channels(std::string_view& name);

// "@3-4", or nothing if the route names no channels.
std::string channels_suffix(FlowId routed);

}  // namespace fabric
