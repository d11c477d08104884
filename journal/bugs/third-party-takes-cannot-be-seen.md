# Third-party receivers, their scheduled takes and their alarms could not be seen

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** The console listed none, and said "No alarms" over a failed take. A scheduled take was not among those waiting, and then cut. An alarm
vanished when its device restarted. `wanted` changed a second before a scheduled take's frame.

**Cause.** The console and the list of waiting salvos read only timelines. A receiver that left was forgotten with its last order. A take counted as wanted once it
was handed over.

**Fix.** The console's Status lists them and raises their alarms. A relayed route is `waiting` until its frame. A receiver that leaves stays listed until its alarm
is acknowledged. A scheduled take is wanted from its frame.

**Cost.** The console's state has a row for each third party.

**Tests.** `console.ThirdParties`, `Waiting.test_a_take_is_listed_as_waiting`, `Orders.LeaveAnAlarm*` and `Orders.ThatAreScheduled*`.
