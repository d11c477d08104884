# The authority's key became readable by every user

Found by a model that tested the clients and had written none of them.

**How it showed.** In a 0.6.0 folder of mode 700 with files of 644, `credentials --renew` moved the key out with that mode, and `--replace authority` gave the new key the same.

**Cause.** A replaced file keeps its mode, so that processes can read it. No process reads this one.

**Fix.** The key gets mode 600 before it is moved, and whenever it is written. A key that 0.7.0 moved out must be checked by hand.

**Test.** `Credentials.TheAuthorityKeyIsPrivateWhateverModeItsFileHad`.
