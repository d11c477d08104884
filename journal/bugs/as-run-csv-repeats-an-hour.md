# The as-run CSV gave both passes of a repeated hour the same times

Found by a model that worked on the command line.

**How it showed.** On the night that the clocks go back, two takes an hour apart had the same `local_time`.

**Cause.** The CSV had no UTC offset.

**Fix.** A last column, `utc_offset`, so that the others keep their places and forms.

**Test.** `test_a_csv_tells_the_passes_of_a_repeated_hour_apart`, in `cli.AsTyped`.
