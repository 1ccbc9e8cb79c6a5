# The manual's `renew_session` made directories expire

**Found by** a model that tested the bindings, and did not write the code.

**Symptom.** A caller created a directory after `renew_session` in the same transaction. The directory layer's rows got the deadline, and the subtree vanished.

**Cause.** The function left `transaction/ttl_ms` set, which applies to all later sets, as documented. The shipped examples end it.

**Fix.** The function ends it, and the manual names the hazard. The option keeps its meaning: released programs set it once for many keys, and nothing tells a
library's set from theirs.

**Test.** `test_renewal_in_the_docs_gives_later_sets_no_deadline`.
