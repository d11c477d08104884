# Smaller differences between releases

[The changelog](../CHANGELOG.md) has the new features, and what someone who upgrades must still do. This page has the rest of what each release changed, as it stood at that release.
A later one may have changed it again.

## 0.7.0

- A node [hands over](../docs/changing.md#restarting-a-node-on-air) at any picture size, with paced RTP outputs too. A take back to a source that it had just left no longer delays that, or marks frames.
- Threads follow a process's load, and a flow's cost [no longer jumps](threads-by-load.md) at 200 Mbit/s. Full-size pictures leave in slots, like the rest. A compressed flow of 40 to 200 Mbit/s counts an eighth as many packets.
- A busy process gives its ports more sockets, so a pause of its host loses no packets.
- Losing a replica no longer makes frames late, and flows move off a link that an edition removes.
- An overloaded node adds less to its own load, and one that mostly sleeps no longer gives up its second plane.
- A node that stalls over a cut is late, and no longer splits the salvo. Takes survive lossy links, and wait for only the start of their backfill. Nodes and routers keep 60 to 100 ms more media for this.
- A restore's preview no longer leaves out a take whose node has been silent for 2 to 4 s.
- A free-running input repeats or drops a frame at a slip, where it showed a black one.
- On one lossy plane, a pause or a burst of loss no longer costs frames for seconds afterwards.
- A far site no longer needs twice its distance as link offset, a short outage no longer keeps long links down for seconds, and noisy links no longer stretch a frame's sound against its picture.
- A restore cuts on one frame, by a salvo, and warns of dead or drained sources. A backup holds the plant file, which `fabric unpack` writes out. A log that is replaced is set aside.
- A forced recovery after a restart no longer calls a third party's delivered takes `failed`. A recovered take keeps its last frame, a lock stops a recovered all-or-nothing salvo whole, and a late cancel no longer undoes a take that has cut.
- A step of timestamps on one leg, or unlike steps of picture and sound, no longer shift lip sync, and nor does a sender's new address, port or SSRC, duplicated packets, skipped sequence numbers, or a hand-over. `sync_by_arrival = false` mutes sound that only arrival places. A step of one stream that fits the arrivals better used to be believed. It may be a fault, so the sound is now marked until that stream restarts.
- A route names its spare input's stream, and no other airs there. A new label or colour is no longer a new stream, and a colour lands on its activation's frame.
- An IS-05 `activation_time` outlasts a restart of its node, and a sender that began late says when.
- A second field's data leaves in that field. A delayed duplicate protects its stream. `fabric why` and `edge_packets_filtered` show what a source filter drops.
- A third party's lasting refusal stops an all-or-nothing salvo though the leader changes.
- ffmpeg and GStreamer outlast a node's restart. An output behind a dead gateway is `degraded`, and one that loses only RTCP is not.
- IS-05 refuses a stream for another host, takes an SDP with an unused leg, and joins a group again when asked again. A take reaches a device by any of its addresses, and its SDP may be redirected.
- A drain or an `apply` that would black out a node that is cut off from the registry is refused. Removing a router from each plane at once mutes no sound, and a `standby` router drains.
- Slight loss on a source's links mutes two-clock audio about a tenth as often.
- Every message and log entry states its version, and a process refuses one that it does not know.
- A real drill that fails keeps its logs, requests and outputs. `bench/across.py`, `drawn.py` and `wide.py` fail a run whose takes fail.
- `apply`, `check` and a process's start are several times quicker on a large plant, and `apply` no longer moves the lead. Nor does a lock that stops thousands of salvos.
- A lock stops an all-or-nothing cue whole, though a restart with another file has removed one of its destinations.
- A flood of requests is refused only once answers are 150 ms late, where it was 40.

## 0.6.0

This release only fixes bugs. [bugs/](bugs) has a page for each, and lists [what the fixes cost](fixing-0.6.md#what-the-fixes-cost-users).

Stop earlier builds that also call themselves 0.6.0 too. They can join a plant, and would misread its log.

Running a plant:

- Do not rename a plant file that has no `name` while you upgrade. The plant keeps its last name in that `--dir`, so give a `name` to run another there.
- If you rename a replica, rename `DIR/data/NAME` too.
- Run `fabric recover` before `apply`, `drain`, `backup` or `export` if nodes play routes that the registry has lost.
- Send `recover` and `restore` to the leader, since a lagging or leaving replica answers 409. If a restore would overbook a link, take routes out of the backup.
- Give `backup` a plain file, or a link to one.
- If you filter clock messages, allow 2 bytes more for a Sync or Announce, and 286 for Signaling.

Takes and scripts:

- A take that fits only while something is down or drained is rejected, even with `force`. Free capacity first.
- Resend a request exactly as it was first spelt: `source` differs from the same levels one by one.
- `undo` with no id means your last accepted salvo, even if that failed or was cancelled. Name an older one to reach it.
- Of takes that fall on one frame of a slower destination, the later instant wins. Give the one that should win the later frame.
- A near frame can be too soon on a nearly full link. Use the frame that the refusal gives.
- A lock leaves a scheduled saved salvo's take that would change nothing, and omits it from `withdrew`. Read each route's `state`.
- Read scheduled takes with `history --waiting`. In the as-run log, what has played has first claim on `limit`.
- Ask again if a look-up or cancel gets 504, or 503 under `/history`. Allow 4 s for a 404.
- Let the header `Fabric-Error` through any proxy. A proxy's own 503, 429 or 408 exits with 5, not 6.
- Accept new exit codes. If the wait fails after they have acted, `apply` gives 8 and `drain` 5. `drain` gives 4 if it takes itself back, and 8 if it times out on an objection. `history` gives 7 for an unknown id.
- Ask again if `why --at` exits with 5 about the last 200 ms.
- `protection` `both` also needs no shared link, each plane on time, and clocks that each plane could prove. `fabric why` says what is lacking.
- `export` leaves out a destination that plays a spare, so use a saved salvo. Save those again if their spare has since had another stream.

NMOS, RTP and the ring:

- Try IS-05 again after a 503 from a node that has just started. Run `undrain` before enabling a sender on a drained node.
- Allow all of 239.192.0.0/12 for "auto" groups, and read the SDPs of senders that are not yet activated again. An "auto" port moves up by fours past any input's.
- A third party's refusal stops a salvo that requires all. Use `"require": "any"` to let the rest cut.
- A third party's `active` is a name or `(unknown)`, and its route is `waiting` until its frame. Accept those.
- Delete persistent IS-04 subscriptions that you have done with. They outlast restarts, and one address may hold 256.
- Read the SDPs again for any source that is not BT.709 and SDR, and for its destinations.
- Send each stream from one address and port, or use two legs. Make any `source_ip` or source filter name that address.

## 0.5.0

This release added [`fabric restart`](../docs/changing.md#restarting-a-node-on-air), an [order for shedding work](../docs/overload.md) on a full host, and the key `clock.chrony_port`.
Salvos cut sooner, and routers use less CPU and memory.

- `strain` may be `full` or `swamped`, and `overloaded` is 3 in `fabric_strain`. Mend your own rules, and load the new `alerts.yml`.
- Takes to a node that is overloaded and losing frames are refused. Add `force`, or give it more CPU.
- Raise `link_offset` for a source that no path could bring in time. Forcing it no longer works.
- A late lock or cancel keeps or withdraws an all-or-nothing salvo whole. Read each route's `state`.
- Read `protection` again half a second after a take or a start.
- On one plane, audio from another node is muted for about a second when a router steps its clock or restarts. Use both planes, or one node.
- Fetch SDPs again. They say `ts-refclk:ptp`, where they said `localmac`, and IS-04's `ref_type` is `ptp`.
- Make each sender's frame and sample rates match its level's, or it is marked.
- Go by the status codes of NMOS errors, whose text has changed.
- If you filter clock messages, allow a Sync of 282 bytes, and one Announce a second.

## 0.4.0

This release added the as-run log, the statuses `failed` and `degraded`, time zones, an address for each plane, standby sources and 2160p50.
Replicas and credentials can be changed on air. The log is stored in format 2.

Takes and status:

- Timecodes, printed times and a backup's `time` are in `time_zone`, where they were TAI. Set it, and stop adding 37 s. Plant times in `--json` are still TAI.
- Read each route's `state` after a cancel's 409, since takes that had not cut are stopped.
- Handle the statuses `degraded` and `failed`, in `status=` filters too. Clear `failed` with a take or `fabric acknowledge`. Load the new alerts and dashboard.
- Test `protection` for "not `both`", since a `live` output can show `none`.
- Name a third-party receiver only once in a salvo.
- `"renamed": true` can be in a first reply, with a `reason` that is no warning. Send `"require": "all"` to wait for that slow node.
- A route with one plane too slow is accepted as `single`. Run `fabric check --strict`, and read `unprotected` in the `--dry-run` of `drain` and `apply`.
- Look for far sources in `fabric check` as notes of the kind `reach`, which exit with 0. Accept the kind `retune` from `apply`.
- Undo skips a destination whose earlier source is unknown. Take the source that you want.
- In the console, type a name to own your locks, and lift old ones with Override. Pick a saved salvo again to fire it again.
- Connect or subscribe again if an idle connection or a subscription is closed at a limit.

Clocks and media:

- With phc2sys, let the fabric's user write to `/var/run/ptp4lro`, or set `clock.ptp4l` (`""` on a grandmaster). Set `clock.ptp_domain` if it is not 127.
- Sound is muted if RTCP puts it 0.3 to 2 s from its picture. Raise `input_buffer`, or mend the senders' clocks.
- Lock a sender that stamps over 5 ms ahead, or remove its `locked_within`.
- Fetch SDPs again, for the new `TSDELAY`, `TROFF` and `ts-refclk`. NMOS senders send about 10 ms after capture, unless you state a `tick`.
- Give an `input` to keep to one leg of an `sdp` that has a `DUP` group.
- If audio packets do not divide the frame, allow one packet more of `link_offset`, or shorten `packet_time`.
- On a nearly full link, set `data.bytes_per_frame`. Foreign data counts as 1,400 bytes a frame.

Hosts and drills:

- Older credentials have no `authority.key`. To renew them, use `--replace authority`, `--renew` and `--revoke`. Keep that key off the hosts, and renew yearly.
- Run `fabric credentials --renew` if a process refuses to start because its address is not in its certificate.
- The package sets `net.core.rmem_max` and `wmem_max` to 4 MiB. Override that in `/etc/sysctl.d` if need be.
- Allow `ulimit -r 4`, and a core for each two 1080p50 RTP outputs. Full-size pictures need 122 more sockets for each address, and up to 512 MiB more in each process.
- Watch `fabric_strain` in place of `fabric_real_time_given_up`.
- Install `tzdata`, and to build, `libabsl-dev` and `libutf8proc-dev`.
- A real drill exits with 1 for a missed limit, and 3 if inconclusive, so read `outcome`. Set `at_most.unexcused_share` if it is meant to lose over 1% of its frames.
- Judge older witness records with the release that made them.

## 0.3.0

This release cut memory and commit times, and fixed two security faults. A viewer's or operator's token could read `/api/v1/admin/`, and a device in
`devices.txt` could change another's registrations.

- Send a request again if an overloaded registry answers 503. If an earlier sending got no answer, look the id up.
- Declare each link's true `latency`. Too low a figure mutes two-clock audio, and none costs link offset on a path of over 4 ms.
- A real drill fails if over 1% of its frames are unchecked. Give the judge more CPU, or add `--timing ignore`.
- Keep 0.2.0 to judge its witness records.

## 0.2.0

This release added `fabric apply`, host clocks, DNS-SD and JSON logs.

- Use `fabric apply`, or restart `up`, to enact an edit. A process's `argv` ignores it.
- Look a forced take up for its frame, which is later if its media is held up.
- Try again after `Retry-After` if a body of over 64 KiB gets 503. Split NMOS queries of over 12 KiB.
- Route destinations away from a freed `sender = "*"` source, so that it can take another sender.
- Parse a salvo's reply with `--json`.
- Add `--timing ignore` if a real drill should only count lost frames and split salvos.

## 0.1.0

The first release. Its log and backups are in format 1, and its output ring has layout 1.
