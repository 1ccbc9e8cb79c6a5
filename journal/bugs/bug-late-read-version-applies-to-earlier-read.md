# `set_read_version` changed the version of an earlier read

**Found by** a model that tested the design.

**Symptom.** `get` and then `set_read_version(old)` returned the old value if the tenant's id was not cached.

**Cause.** The read requested its version only after the tenant lookup, and nothing recorded the need until then. A watch
requested its version in a later task.

**Fix.** Each operation calls `Attempt::require_read_version` before it suspends. `set_read_version` then fails the attempt with
`read_version_already_set`.

**Tests.** `CallOrder.SetReadVersionFailsAfter*`.

**Cost.** None.
