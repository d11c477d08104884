#include "plant/channel_map.h"

#include <fmt/format.h>

#include <charconv>

namespace fabric {
namespace {

std::optional<std::uint8_t> parse_channel(std::string_view text) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || number < 1 || number > kMaxChannels)
    return std::nullopt;
  return number - 1;
}

ChannelRange all_channels(const Format& format) {
  return {0, static_cast<std::uint8_t>(format.channels - 1)};
}

}  // namespace

std::optional<ChannelRange> channels_played(const Format& flow, std::optional<ChannelRange> named,
                                            const Level& level) {
  const auto serves = [&](ChannelRange range) {
    return range.highest() < flow.channels && (range.count() == level.format.channels || range.count() == 1);
  };
  if (named) return serves(*named) ? named : std::nullopt;
  if (level.pick && serves(*level.pick)) return level.pick;
  // To take the first two of six unasked would drop the centre, and with it the speech.
  return flow.channels == level.format.channels ? std::optional(all_channels(flow)) : std::nullopt;
}

bool can_play(const Plant& plant, FlowId routed, const Level& level) {
  const Format& flow = plant.flows[routed].format;
  if (flow.essence == Essence::audio && level.format.essence == Essence::audio)
    return channels_played(flow, channels_of(routed), level).has_value();
  return !channels_of(routed) && can_feed(flow, level.format);
}

std::string describe_misfit(const Plant& plant, FlowId routed, const Level& level) {
  const Format& flow = plant.flows[routed].format;
  const std::optional<ChannelRange> named = channels_of(routed);
  if (flow.essence != Essence::audio || level.format.essence != Essence::audio)
    return named ? "; only sound has channels" : "";
  if (!named) {
    const ChannelRange example =
        flow.channels > level.format.channels ? all_channels(level.format) : ChannelRange{};
    return fmt::format("; name the channels, as in \"{}{}\"", plant.source_of(routed).name,
                       channels_suffix(with_channels(routed, example)));
  }
  return named->highest() >= flow.channels ? fmt::format("; there is no channel {}", named->highest() + 1)
                                           : fmt::format("; the route names {} channels", named->count());
}

std::optional<ChannelRange> parse_channels(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto first = parse_channel(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : parse_channel(text.substr(dash + 1));
  if (!first || !last) return std::nullopt;
  return channels_of(with_channels(0, ChannelRange{*first, *last}));
}

std::optional<ChannelRange> strip_channels(std::string_view& name) {
  const std::size_t at = name.rfind('@');
  const auto channels = at == std::string_view::npos ? std::nullopt : parse_channels(name.substr(at + 1));
  if (channels) name = name.substr(0, at);
  return channels;
}

std::string channels_suffix(FlowId routed) {
  const std::optional<ChannelRange> channels = channels_of(routed);
  if (!channels) return {};
  if (channels->count() == 1) return fmt::format("@{}", channels->first + 1);
  return fmt::format("@{}-{}", channels->first + 1, channels->last + 1);
}

}  // namespace fabric
