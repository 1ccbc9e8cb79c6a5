# The trim check accepts a trim to one copy after an uncommitted delta (simulator only)

- **Found by** a model that read [the exemption for member transfers](bug-trim-check-ignores-member-transfer.md). No product bug is known to have hidden behind it.
- **Symptom.** A refused transfer permitted a trim that one member had retained. If the sequencer sent no reply to the delta that restored the member
  count, the exemption stayed open. A refused proposal with fewer members also lowered the required number of copies for good.
- **Cause.** `StorageInvariants` took team changes from the arrival of a proposal, and the end of the exemption from the sequencer's reply.
- **Fix.** It takes them from the committed entries that the logs send on the metadata stream. The reply cannot serve: a delta may commit without one, and
  the controller may trim before it.
- **Tests.** `TrimCheck.*` feeds the check scripted messages. Three of the four fail with the old check; the fourth shows that a committed transfer still
  permits the trim.
- **Cost.** The simulator decodes the request of each stream batch. The product is unchanged.
