# A plane whose source link had grown counted as protection, though it confirmed too late

Found by the seeded search, and traced by a model. It was new since 0.6.0.

**How it showed.** A microphone's blue link grew by 17 ms. Its two-clock routes showed `both`, and lost sound when the red router died. With the other links' delay injected
and a link offset of 76 ms, that happened in 5 seeds of 20, and in none on 0.6.0.

**Cause.** The plan leaves time for a spoilt exchange, so only a plane that is behind the plan must show that time in hand. Once the plan followed the measured link, the plane's
packets were no longer behind it. But the time to confirm a clock includes that link's round trip, and the plan still took that from the file.

**Fix.** A plane is also behind the plan while its source's link is longer than stated. None of 120 runs then failed.

**Test.** `tests/drills/found/seed-3100018285.toml`.
