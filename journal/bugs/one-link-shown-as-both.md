# `both` when both copies crossed one link

Found by two models that tested the media path and takes, and had written none of the code.

**How it showed.** Two nodes had a direct link, which both planes took. Status said `both`, and a cut lost frames.

**Cause.** Only a shared router was looked for.

**Fix.** A shared link counts too.

**Tests.** `diagnosis.LonePlane.CopiesThatShareALinkAreNoProtection`.
