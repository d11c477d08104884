# `protection` said `both` of an input whose slower leg would cost a frame

Found by a model that tested the connectors and had written none of them.

**How it showed.** With one leg 70 ms behind, losing the other moved the source and marked a frame.

**Cause.** The later arrival was taken for the sender's drift.

**Fix.** A leg's known delay behind the other is no drift, up to two fifths of the input buffer. A leg that would still cause a move is weak.

**Tests.** `Legs.AreSaidToProtectOnlyIfEitherAloneLosesNothing` in `edge_test`.
