# A step of timestamps missed a leg that was slower or down

Found by a model that tested the connectors and had written none of them.

**How it showed.** That leg went on filing by the old timestamps, so sound or picture played misaligned and unmarked.

**Cause.** A leg took up the other's step only if it saw the step too, and judged its packets by the faster leg's arrival.

**Fix.** Each leg is judged by its own usual arrival, and takes up a step as soon as it is past it.

**Tests.** `Step.ReachesALegThatIsSlowerOrDown` in `edge_test`.
