# A corrupt hello applied a commit twice

**Found by** a model that tested the design.

**Symptom.** One bit of a node's hello flipped, without TLS. One acknowledged `add(1)` left the counter at 2.

**Cause.** The refusal flushed the channel's output, which held the requests that were queued while it connected. The node
executed them, but the client failed them with `request_not_sent` and sent the commit again without a lookup.

**Fix.** The channel drops its queued output before it refuses a hello.

**Test.** `CorruptHello.RequestThatIsReportedAsNotSentIsNotSent`, which fails with the seeded bug
`refusal_flushes_unsent_requests`.

**Cost.** None.
