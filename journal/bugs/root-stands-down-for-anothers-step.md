# Open: the root stands down for a step that it did not take

Found by the seeded search (seed 900002279).

**How it shows.** A node and its blue router step, just as a reroute of a long red link ends. 2.7 s later the red plane's word of two other clocks stops for 2.5 s. No frame of that route is lost, and its `single` is true.

**Cause.** Three things meet.

1. One noisy message makes the reroute look unlike in the two directions, so the long link is measured afresh, and is blind for about 2.3 s.
2. The step's two borders close at different times. The node's red link agrees again after 1.4 s. The blue router measures all of its links again, and so still testifies about its uplink.
3. The clocks that stepped then seem joined to the red core, which the blind link cuts off from most of the plant. That core is the root, so it and its neighbour give up the time, and measure all of their links afresh.

The rule in the last step is older than the fixes after which this seed began to fail. They moved the traffic, and with it the noise. Of 104 runs with other seeds, times and a one-way reroute, only this one fails, and none does on the earlier code.

**No fix was tried.** A step's closed borders could go on parting the clocks until its last testimony has closed. That changes who may stay root, and a root that wrongly stays carries the plant's time off.

**Another seed.** In 2400115289 a link of 132 ms is rerouted for 194 ms, with no step, and `both` comes back 5.4 s later. No frame is lost. We infer that the link was measured afresh, as in the first point.
The same fault passed on 39 other seeds. No fix was tried.

In 2600710037 four clocks step while a router is paused, and `both` is late too. So it is in 2800020041, after two reroutes; that seed passed before the clock fixes of the last pass.
In 2800004099 a venue steps while a core router is paused, and one frame is muted. These three were not traced.

**Tests.** `drills.seed-8100008513`, `seed-2600710037`, `seed-2800004099` and `seed-8300028755` were expected to fail. The first is like 2400115289, and the last, a late mute after a far venue's blip, was not traced.
Seeds 900002279 and 2400115289 pass since their plants take longer to start, which moved their noise. Nothing was fixed for them.

Seed 8300028755 has since become a passing drill. It stopped failing when the rules for [late messages](step-hides-behind-an-equal-delay.md) changed, and was not traced.
With one other seed of six for its noise, the first fails as it did. That is `drills.reroute-ends-as-a-venue-steps`.

**Later.** The drills that were expected to fail here pass since links are crossed [at every beat](../every-beat.md), unless they are still named `KnownIssue`.
Two of them pass by chance. With 47 other seeds for its noise, 8100008513 fails with 12, where it failed with 14, and 2800004099 with one.
Those are **open**, as `drills.KnownIssue.brief-reroute-*` and `venue-steps-beside-a-pause`. Seed 2600710037 passed with all 47.
