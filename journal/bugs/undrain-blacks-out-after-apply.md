# An undrain blacked out an output after an apply

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A router was drained, its link was given a longer delay, and it was undrained. All succeeded, and a locked output was black for good.

**Cause.** A change was judged only without the drained processes, and an undrain is never judged.

**Fix.** A change is also judged with nothing drained. Refusing the undrain would leave no way back from a drain that a fault has overtaken.

**Cost.** Three more models of the plant for an `apply` while anything is drained. With several drained, the states between all and none are not judged.

**Test.** `Upkeep.AChangeMustSuitTheRouterThatIsDrained` in `editions_test`.
