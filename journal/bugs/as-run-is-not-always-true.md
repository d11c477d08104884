# The as-run log said `cancelled` of a take on air

Found by models that tested what is stored, and had written none of it. The other causes have pages of their own, whose names begin with `as-run-`.

**Fixed.** A forced recovery lost a cancel, the take aired, and two replicas went on saying `cancelled`. The two items ranked the same, so the first stayed.
What played now ranks highest. The test is `as_run.Items.ATakeThatAiredSupersedesItsLostCancel`.
