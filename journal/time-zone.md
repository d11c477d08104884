# The plant's time zone

## The problem

`--timecode 19:45:00:00` fired at 19:44:23 by the wall clock, since the plant's day was TAI's. It was worse at 29.97: frames were
counted from 1970 at 30 a second with none dropped, so the label had nothing to do with the time of day.

## The library

| Choice | Outcome |
|---|---|
| `std::chrono::time_zone` | Not in GCC 12. |
| `TZ` and `localtime_r` | One zone for the process, and the simulator runs many plants in one. It cannot say that a time is skipped or repeated. |
| cctz | Installed first. Debian has only its shared form, which would load libstdc++ into each of hundreds of processes. |
| **Abseil's time library** | The same code as cctz, and Debian has its archives. |

## Labels at 29.97 and 59.94

Drop-frame timecode with a daily jam is what a house generator gives, but it strays from the clock by up to a few frames a day, and
needs a jam time. A cue is set by the clock, so `FF` counts the frames that have started in the clock's second. Each frame has one
label that names it again, which a test checks at four rates. The cost is that about one second in 33 at 29.97 lacks its last label,
so equipment that insists on the drop-frame pattern will see a jump there.

## Smaller choices

- A time that the clocks skip is refused. Taking tomorrow's would fire a cue a day late without a word.
- Commands learn the zone from a header of the answer. A second request after each take could fail when the take had not.
- TAI less UTC is the constant 37 s that the runtime already assumed. A leap second would need a release.
