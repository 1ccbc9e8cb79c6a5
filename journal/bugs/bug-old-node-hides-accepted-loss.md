# A node of 0.2.0 hid an accepted loss from new clients

- **Found by** a model that tested the fixes in a cluster with storage nodes of 0.2.0.
- **Symptom.** After an accepted loss, 3 to 8 of 30 running clients got no `history_diverged`, and some read acknowledged keys as absent.
- **Cause.** Only the view listed the skipped versions. A stalled client takes its view from any node, and a node of 0.2.0 omits that list.
  The next read version then raised the client's highest version above the loss.
- **Fix.** Each read version names the version of the last accepted loss.
- **Test.** `ForcedRecovery.ClientWithAViewOfAnOldNodeLearnsOfAnAcceptedLoss` fails if the client ignores that field.
- **Cost.** One optional field, of 9 bytes in each reply once a loss has been accepted.
- **Limit.** A client still misses the loss if its read version proxy runs 0.2.0 too. Versions that a restore or another forced recovery
  has skipped are still listed by the view only.
