# A refused original that was moved again replaced the running node

- **Found by** a model that read `move-node`.
- **Symptom.** After two moves the stale directory had the highest move count, and was admitted while the current copy ran.
- **Cause.** A moved directory checks only its own previous address.
- **Fix.** Before the controller accepts a higher move count, it checks the address of the last move that it knows.
- **Test.** `DuplicateNode.MovedOriginalExitsWhileItsCopyRuns` failed before the fix.
- **Cost.** A second move registers up to 2 s later if the previous address drops packets.
