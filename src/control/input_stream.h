// Which stream a spare input has been given, by its setting.
#pragma once

#include "base/media/stream_tag.h"
#include "control/setting.h"

namespace fabric {

// A tag is a digest and not a count, which would repeat after a restore or a recovery. Routes store it, so
// it must never change for the same content. An input that was released has none, and nor has a source that
// names its sender: that is known by its name, whichever device it has.
StreamTag tag_of(const std::string& content);

// None either if it has never been given a stream.
StreamTag tag_of(const SettingPtr& input);

// How a saved salvo remembers that the input with this key had that stream.
std::uint32_t pairing_of(std::string_view key, StreamTag tag);

}  // namespace fabric
