# A restore overbooked a link

Found by a model that read the manual's limits, and shown by another in the simulator.

**How it showed.** A backup's routes, beside those that it left alone, needed three pictures on a link with room for two. The restore was accepted without a word.

**Cause.** A restore replaces the routes without passing admission.

**Fix.** The routes that would result are weighed on the whole plant. A restore and its preview are refused if a link would be over its capacity, and carry more than it does now.
Leaving only some destinations as they play was weighed: their old flows need room too, and nothing says which matter least.

**Cost.** Such a backup must be edited before it can be restored. A confirmed restore weighs the plant twice on the replica's thread.

**What is left.** Links that are down count as up, since a restore must work in a broken plant: see [detours](detour-is-overloaded.md). Old and new flows may overlap for a moment.

**Tests.** `editions.Restore.IsRefusedIfItWouldOverbookALink` and `MayFillALinkButReplacesWhatFillsItOnlyAsASalvoCould`.
