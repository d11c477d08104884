# Long after slow disks had recovered, a cancel 1.5 s ahead was too late

Found by a model that tested the core, and had written none of it.

**How it showed.** The take cut, through a cancel or a lock, 13 s after the disks were well again. New takes were named 1.8 s ahead.

**Cause.** The leader's allowance is the median of its last five commits, and a quiet plant makes no new ones. A take that was judged too near was
never judged again.

**Fix.** While the allowance is over 20 ms, an idle leader measures again each second with an empty entry. A scheduled salvo that was judged too near
is withdrawn after all if the cancel's own commit shows that there is time.

**Cost.** One small entry a second, while the disks are slow.

**What failed.** Letting the allowance age was dropped unbuilt: on disks that stay slow, every take of a quiet plant would miss.

**Tests.** `registry.SlowDisksOnce.*`.
