# Two histories without a common coordinator meet only by chance

- **Found by:** `ForkWait.*`, after an unrelated change of timing. At f033f760, one of its tests failed for 2 of 24 seeds of the fixture.
- **Symptom:** All machines are replaced, the new ones pause, and the old ones return to unmarked snapshots. After the pause, both histories could serve indefinitely.
- **Cause (from reading):** They met only if a later node relayed a heartbeat through a restored one, to which it happened to be connected.
- **Fix:** Once in each term, the controller asks the former coordinators that have not registered for their controller, and has that one examine it. A first attempt sent that heartbeat from the test, which a review rejected as weaker.
- **Limit:** A restore during a running term of the later history is not found this way.
- **Test:** `ForkWait.*`, unchanged.
