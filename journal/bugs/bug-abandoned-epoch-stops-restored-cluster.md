# A node with a later epoch of an abandoned history stopped a restored cluster

- **Found by** a model that retested the fixes, and did not write the code.
- **Symptom.** After a restore, a node returned that had seen a `force-coordinators` of the abandoned history. After the next election the
  recovery waited for logs that no longer existed, and the advised `recover` dropped the restored cluster's commits.
- **Cause.** A later epoch always won, although epochs repeat after a restore. The controller's refusal was never final, so the node kept
  campaigning, and the restored coordinators voted for its claim. Tests found two more paths: as a sole coordinator the node sent its
  value to the coordinators that it had superseded, and without a higher generation it was admitted and made a coordinator.
- **Fix.** A node that holds an earlier epoch of a forked history supports no claim of that value. If the value's other coordinators are no
  majority, surveys drop it, and the controller makes its node exit. A controller without a view sends no forked epoch. Any node with a later
  epoch is refused, unless it must stop the recovery. `force-coordinators` does not choose between two such histories.
- **Tests.** Five of `AbandonedEpoch.*` failed before the fix. `ForcedChangeRefusesAContradictedEpoch` fails without the refusal of `force-coordinators`.
- **Cost.** One field in a node's report. Every node writes its register file after a recovery that may have lost commits.
- **Limit.** An abandoned history with a majority of its own coordinators still won, until [a later fix](bug-abandoned-majority-replaces-history.md).
