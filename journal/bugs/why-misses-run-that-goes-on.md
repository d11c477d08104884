# `why --at` said "was live" of the second in which an outage began

Found by a model that tested the clients and had written none of the code.

**How it showed.** An output went black at 25.44 s and stayed so. Asked about second 25, `why` said live until the run had ended.

**Cause.** A run was reported only once it had ended.

**Fix.** It is reported when it begins too.

**What failed.** Giving an open run the same second of allowance for any time hid the lost plane that led up to an outage, which an older test asks
about. It has that allowance only for a time in whole seconds.

**Tests.** `diagnosis.Why.BlamesARunThatBeginsWithACutOnTheNewSourceAndKnowsItBeforeItEnds`.
