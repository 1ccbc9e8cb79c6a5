# An attempt's own claims and clears hid rows from it

**Found by** a model that tested the bindings, and did not write the code.

**Symptom.** With one client, 7 of 12 slow pops in one transaction got an item. An iteration returned 50 of 750 rows after a clear, and 37 of 1,000 after a reverse read.

**Cause.** The client did not know how far the node had scanned. It took a limited scan whose keys it had cleared for the end of the range, and returned held keys
beyond the scan, after which the binding continued.

**Fix.** A claim narrows the unscanned range. A result has only keys of the scanned part, and reports more rows unless that is the whole range. If it would be empty,
a plain read replaces it.

**Tests.** `Claims.AnAttemptsOwnClearsAndClaimsHideNoRow` and `ALapsedClaimOfAClearedRowDoesNotEndTheQueue`.

**Cost.** Reading held rows again takes a request for the keys before them.
