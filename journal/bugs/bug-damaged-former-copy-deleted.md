# A former member's damaged copy was deleted without a confirmation

- **Found by:** a model that read the code; the guarantees listed it as a limit.
- **Symptom:** A replaced node returned with a damaged copy while all current members were gone, and deleted what may have been
  the last rows.
- **Cause:** A node asks the owners of its ranges before a deletion. An unreadable copy lists no ranges, so it asked nobody.
- **Fix:** Such a copy counts as holding every key. It is kept until one member of each team confirms its own, and quarantined if
  a new membership replaces it earlier.
- **Test:** `DamagedFormerCopy.IsKeptUntilTheOwnersConfirmTheirs` fails without the fix. It has not been run on real processes.
- **Cost:** While any team is down, such a copy keeps its space and delays the drain of its node.
