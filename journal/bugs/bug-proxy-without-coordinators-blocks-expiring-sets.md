# A proxy without a link to the coordinators blocked sets with a time to live

- **Found by:** a model that tested the code.
- **Symptom:** Plain sets committed, but none with a time to live, although all coordinators ran.
- **Cause:** Each node read the clocks itself, and no link check covers that path.
- **Fix:** A node that reaches no majority lets the sequencer's or the controller's node measure, and widens the bounds by the round trip.
- **Tests:** `ClockOfIsolatedNodes.ItComesFromAPeer`.
- **Cost:** None while the links work.
