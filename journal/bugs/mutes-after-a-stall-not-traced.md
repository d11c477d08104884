# Two real runs muted audio with no excuse

Known from the project's own records: 5,940 frames after a stall of 105 ms on Larkspur, and 394 in `router-loss` just after a router restarted. Neither was traced, and neither run was kept.

**Tried.** On real processes, every router and node of a two-venue plant was paused 28 times for 95 to 115 ms. That muted 28 frames in all, each at a pause. One real run of `router-loss` on a busy host muted none.
Another real run paused the routers, the nodes or all processes 45 times, for 95 to 260 ms, on an overloaded host. It muted 25 frames for their clocks in all.
Ten simulated minutes of stalls of up to 130 ms muted four.

[A link that kept a wrong rate](link-keeps-a-wrong-rate.md) could give such a mute after a restart, and [a link that concluded too soon](end-of-a-long-delay-taken-for-a-step.md) after a stall. That is a guess.
No test shows either run's fault, since we cannot bring it about.

**Tried again.** We drew 600 simulated stalls of about 105 ms on two venues: of all processes or of some, with stalled links, or just after a router's restart or step. None muted over 24 frames of three outputs.
Those after a step muted most, 14 at the median, since [a stall then mutes for a link offset](router-step-mutes-on-a-busy-host.md). The count of 5,940 was over all of Larkspur's outputs, so it need not have lasted long.
