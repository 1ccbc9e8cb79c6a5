# A read-only commit ignored an invalid option that was set during a read

**Found by** a model that tested the design.

**Symptom.** 1,300 of 4,000 such commits succeeded instead of failing with `invalid_option_value`.

**Cause.** The option's command was deferred. The read finished first and declared the commit local, so the calling thread
completed it.

**Fix.** The transaction counts its pending option commands, and the commit is local only while there are none.

**Tests.** `test_invalid_option_during_a_read_fails_a_read_only_commit`.

**Cost.** Two atomic operations for each option.
