# `watch` said that a third-party receiver was removed when it was not

Found by a model that tested the clients and connectors and had written none of the code.

**How it showed.** All replicas stopped, and came back one by one.

**Cause.** The first had not applied its log, and `watch` believed its list.

**Fix.** Only a confirmed list removes a row.

**Tests.** `cli.TrueAnswers`.
