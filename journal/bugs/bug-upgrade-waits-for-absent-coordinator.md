# An upgraded coordinator could not vote while one peer was down

- **Found by** a model that read the coordinators. Repeated on real processes with 0.2.0.
- **Symptom.** Of four machines, one was upgraded while another was down. Nothing was served until that one returned.
- **Cause.** A peer of 0.2.0 lacks `is_caught_up`, so the adoption needed every peer.
- **Fix.** If an adoption would fail, it asks such a peer for its report, which shows whether the peer has adopted, and reads its state again.
- **Test.** `ReleasedPeers.CountForAnAdoptionOnceTheyHaveAdopted`.
- **Cost.** Those peers adopt by the rule of 0.2.0, so two old coordinator disks are tolerated only once the upgrade is complete.
