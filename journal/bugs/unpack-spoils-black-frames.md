# A plant with a black frame could not be rebuilt from its backup

Found by a model that tested panels and compressed pictures and had written neither.

**How it showed.** `fabric unpack` reported success, and `fabric check` then refused the black frame that it had written.

**Cause.** A binary file travels in Base64, and `unpack` wrote every file as text.

**Fix.** It reads the plant file to learn which files are binary, and decodes those. A plant file that it refuses is still written, with a warning.

**Test.** `e2e.Compressed`, `test_a_backup_gives_back_the_black_frame`.
