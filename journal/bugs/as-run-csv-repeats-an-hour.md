# The as-run CSV gives both passes of a repeated hour the same times

Found by a model that worked on the command line. This is **open**.

**How it shows.** On the night that the clocks go back, two takes an hour apart have the same `local_time`. Only `frame` and the order of the rows tell them apart.

**Cause.** The CSV has no UTC offset, and leaves out the plant time that `--json` gives. No fix was tried.

**Test.** `test_known_issue_a_csv_gives_both_passes_of_a_repeated_hour_one_time`, in `cli.AsTyped`, is expected to fail. Its replica is a script.
