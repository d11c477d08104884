# Recording real machines, and replaying them

## The problem

On one calm machine 0.6.0 missed none of 60 salvos. On 27 virtual machines it missed 6% to 24%. No drill showed that, so nothing could be designed against it.
Our stalls held up processes one by one, by a law that we had guessed, and never held up the network.

## The question for real machines

When a virtual machine carries a plant's load, how long and how often does each CPU stall? Do its CPUs stall together? How do one-way delays and losses vary, and do they
belong to the sender, the receiver or the pair? One machine cannot say: it has no network, and its one host is calm.

The smallest plant that loads each machine as the 27 were loaded is a quarter Larkspur on 13: three each for rooms, core, venues and replicas, and one for the operators.

## What they did

0.6.0 played match day twice, for 100 s each, beside `record_weather`. The machines were shared AMD EPYC ones joined by tunnels, and their dates stayed within 1.1 ms.

| | Idle, 100 s | Link offset 100 ms | 250 ms |
|---|---|---|---|
| CPU time withheld: mean, worst machine | not read | 13%, 45% | 9%, 25% |
| longest stall of a CPU, ms | 47 | 50 | 38 |
| a probe's wait beyond the quickest, at p99, from the best machine to the worst, ms | 3 to 20 | 3 to 56 | 3 to 10 |
| the longest such wait, ms | 89 | 432 | 111 |
| probes lost, of 1.8 million | 0 | 0 | 0 |
| big salvos failed, of 50; median, ms | | 10; 149 | 5; 98 |
| clean frames | | 98.6% | 97.8% |

- The network stands still for far longer than any CPU. So a process's own stalls say little about when its media will come.
- Waits belong to a machine, not to a pair. Giving each machine one series for sending and one for receiving rebuilds the first run's p99 as 16 ms against 18, and its p99.9 as 54 against 58.
- CPUs stall together. Of 555 stalls over 10 ms on machines of four, 527 met another CPU's, and 237 all three others'.
- At 250 ms, 96% of the lost frames fell in 4 s on end, in two rooms at once. No probe waited long enough to explain that, and it was not traced.

`drills/traces/virtual-machines.json` is the whole 250 ms run, since its withheld time is like that of the 27 machines (5 to 9%, and 15 to 29% at worst).

## Fitting the model

Each row simulates 0.6.0 on those 13 machines, each with its own trace, for 30 s of one seed. Fifteen salvos can tell medians apart, and hardly shares.

| Model | At 100 ms: salvos failed; median; clean | At 250 ms |
|---|---|---|
| the real machines | 10 of 50; 149; 98.6% | 5 of 50; 98; 97.8% |
| traces alone | 1; 55; 99.94% | 0; 80; 100% |
| traces, and 1.6 Gbit/s between two sites | 1; 55; 99.84% | 0; 80; 100% |
| traces, work 1.8 times as slow, and 1.6 Gbit/s into a host | 2; 62; 99.92% | 0; 82; 99.81% |
| that, with 1.25 Gbit/s (chosen) | 2; 66; 99.89% | 4; 97; 99.88% |
| that, with 1 Gbit/s | 0; 95; 99.69% | 6; 142; 99.81% |

The slowness makes the model's 2.5 cores the measured 4.6. The rate is a fit, and was not measured.

We first guessed that stopping whole hosts would do. Stalls for 5% of the time, of up to 40 ms, lost 0.29% of the frames, which is 13 times too many, and failed none of 25 salvos.
Then we guessed that traces would. They are too kind, probably because a replayed wait falls at a random moment, while a real one comes with a salvo's own burst.

## How near it comes

Half a Larkspur on 0.6.0, which the fit had not seen. The simulated rows pool three seeds of 30 s. 0.6.0 has no `hidden_delay`, so the `wan` added the 0.6 ms.

| | Big salvos failed | Median, ms | Splits in 100 s | Clean frames |
|---|---|---|---|---|
| 27 machines, 100 ms | 5 of 50 | 68 | 36 | 99.978% |
| simulated | 3 of 45 | 61 | 17 | 99.986% |
| 27 machines, 250 ms | 11 of 50 | 206 | 237 | 99.787% |
| simulated | 6 of 45 | 71 | 61 | 99.995% |

It is near at 100 ms. At 250 ms it does not show the slow median, and nor did the 13 real machines. So passing `virtual-machines` does not replace a run between machines.

In two of those six runs, a few frames of one clock ended over a sample apart, though they began together. The real runs showed none, though the judge may excuse such frames there.
On a small plant it shows just after the added 0.6 ms ends, and did not without that step. We suspect that noisy links then steer the source's clock too hard. It is [a known issue](../docs/known-issues.md).

## A network between real processes

A namespace for each site would need a plant file with other addresses, and a launcher for each. The drill instead takes one namespace, where routing rules send packets by their ports
through a TUN interface, to the same model that the simulator asks. With sites 10 ms further apart, the median single take was 68.2 ms on real processes and 68.9 simulated (22 takes each).

No port tells who is calling over TCP, so the drill looks that up in `/proc`. Doing so for every new connection held up control until a plant of 43 processes never started. It now looks twice a second at most.
