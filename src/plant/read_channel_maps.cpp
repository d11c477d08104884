// A destination's `pick` and `into`: which channels a level takes of a flow, and which it fills of an output.
#include <fmt/format.h>

#include "plant/channel_map.h"
#include "plant/sections.h"

namespace fabric::plant_file {
namespace {

void read_insert(const Fields& fields, std::span<const LevelSpec> specs, std::span<const Level> earlier,
                 Level& level) {
  const std::string text = fields.text("into");
  std::string_view name = text;
  const std::optional<ChannelRange> channels = strip_channels(name);
  if (!channels || channels->first > channels->last)
    fields.fail("into", "write a level and its channels in rising order, such as \"audio@15-16\"");
  const auto output = std::ranges::find(specs, name, &LevelSpec::name);
  if (output == specs.end() || output->format.essence != Essence::audio || output->fields.has("into"))
    fields.fail("into",
                fmt::format("\"{}\" must be an audio level of this destination that has no `into`", name));
  if (channels->last >= output->format.channels)
    fields.fail("into", fmt::format("{} has no channel {}", name, channels->last + 1));
  const Insert insert{static_cast<std::uint8_t>(output - specs.begin()), *channels};
  for (const Level& other : earlier) {
    if (other.into && other.into->level == insert.level && other.into->channels.first <= channels->last &&
        channels->first <= other.into->channels.last)
      fields.fail("into", fmt::format("{} goes into some of those channels already", other.name));
  }
  if (fields.has("channels") && level.format.channels != channels->count())
    fields.fail("channels", fmt::format("`into` names {}", channels->count()));
  if (fields.has("encoding") && level.format.sample_bytes != output->format.sample_bytes)
    fields.fail("encoding", fmt::format("it has that of {}, which it goes into", name));
  if (level.output) fields.fail("output", fmt::format("it goes out as part of {}", name));
  level.into = insert;
  level.format = output->format;
  level.format.channels = channels->count();
}

void read_pick(const Fields& fields, Level& level) {
  level.pick = parse_channels(fields.text("pick"));
  if (!level.pick) fields.fail("pick", R"(write a channel or a range of them, such as "1" or "3-4")");
  if (level.pick->count() != 1 && level.pick->count() != level.format.channels)
    fields.fail("pick", fmt::format("it names {} channels, and the level has {}", level.pick->count(),
                                    level.format.channels));
}

}  // namespace

void read_channel_maps(std::span<const LevelSpec> specs, std::span<Level> levels) {
  for (std::size_t i = 0; i < specs.size(); ++i) {
    const Fields& fields = specs[i].fields;
    for (const char* key : {"into", "pick"}) {
      if (fields.has(key) && specs[i].format.essence != Essence::audio)
        fields.fail(key, "it is for sound only");
    }
    if (fields.has("into")) read_insert(fields, specs, levels.first(i), levels[i]);
    if (fields.has("pick")) read_pick(fields, levels[i]);
  }
}

}  // namespace fabric::plant_file
