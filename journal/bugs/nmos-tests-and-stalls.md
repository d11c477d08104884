# NMOS tests that a stall could fail, or excuse

A model looked for chance failures in the real-time tests of `nmos_node` and `nmos_registry`. It found no fault of the product.

It ran every suite but `HandOvers` and `Crowd` under ASan, and every 2 s or so paused the driver, one process or the whole plant for 20 to 150 ms.
The newest suites also met pauses of up to 300 ms, about once a second. Some met a driver that was up to 400 ms late with one request in five.

## A rival that woke first

**How it showed.** `ReceiverFirst.test_one_that_went_back_meanwhile_keeps_the_first` heard the rival in one of three runs with the long pauses.
It did so again when the first sender's thread slept for 300 ms, and when everything was paused for 280 ms. Stalls of 120 ms did no harm.

**Cause.** Each sender had a thread. After a stall the rival's could wake first, and the node rightly played it, since the first sender had fallen silent.

**Change.** One thread sends both, and the rival last. The assertions are the same, and the rival is still heard if the step that goes back is left out.
It bore both forced stalls, and 9 runs of 9 with the long pauses.

## A test that tried again

`Waiting.test_a_receiver_that_stays_away_stops_a_salvo_that_requires_all` tried again after a stall or an election. That would also have excused one that the product caused.

**Change.** `editions.DepartedReceiver` replaces it, in virtual time and with one try. It also checks that the plant's own take never airs, and that a salvo which does not require all still cuts.
It fails with the [fix](whole-cue-airs-without-a-departed-receiver.md) taken out. `test_a_take_fails_if_its_receiver_stays_away` still unregisters a receiver on real processes.

## Left as they are

| Test | What was seen |
|---|---|
| `SharedGroup` | An activation got 504 once. The plant had no leader for 2 s, while another plant's replicas were slow to stop and start, and builds were writing to the same disk. So the disk had probably stalled. That would fail any suite that expects a verdict. `.ci/run` builds nothing beside these tests. |
| `RestartedAsAnIdGoes` | With the long pauses its destination was once not `live` within 60 s. It kept losing frames, so that was true. |
| `DisconnectedFirst` | A wrong guess: that a stall would let the next sender in, and so make this expected failure pass. No forced stall did. |
| `Streams` | A wrong guess: that a stall would make an immediate start late, now that it has no second try. All of 72 starts were exact, each with a pause of up to 150 ms near it. |
