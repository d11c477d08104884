# The banner said "It was accepted" of a take that did not happen

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** Three like takes ended in doubt, and only the second happened. After the third, the second's banner was in sight.

**Cause.** A text that was already in the stack of banners kept its old place.

**Fix.** It moves to the top.

**Tests.** `console.Banners`.
