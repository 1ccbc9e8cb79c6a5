# In the shell, `set room suite 101` stored `suite` for 101 ms

**Found by** a model that tested the shell, and did not write the code.

**Cause.** That is the documented form `set KEY VALUE TTL_MS`; a value with spaces needs quotes.

**Change.** The shell now says on stderr when the key expires, and how to quote a value. The syntax stays, because released scripts use it and nothing distinguishes
them from the mistake.

**Test.** The shell's test in `tests/bindings/test_expiry.py`.
