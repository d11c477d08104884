// True time on a real host: TAI, carried on by the monotonic clock so that setting the date does not step it.
#pragma once

#include <filesystem>

#include "base/time/utc.h"

namespace fabric::runtime {

// Equal to the nanosecond in all processes of a host, unless the date was set between their starts.
TrueTime true_now();
TrueTime true_time_of(Nanos unix_time);

// Removes that exception: the plant's folder records what `up` saw, and other processes adopt it.
void save_time_anchor(const std::filesystem::path& dir);
void adopt_time_anchor(const std::filesystem::path& dir);

// A successor must have its predecessor's, whatever the folder holds.
Nanos time_anchor();
void set_time_anchor(Nanos value);

// Add this to a reading of CLOCK_REALTIME, such as a packet's kernel stamp, to get true time.
Nanos realtime_to_true();

}  // namespace fabric::runtime
