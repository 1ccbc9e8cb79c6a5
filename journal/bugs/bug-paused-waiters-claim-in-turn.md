# Each waiting consumer of a paused process delayed an item by 2 s

**Found by** a model that tested the bindings, and did not write the code.

**Symptom.** With 20 waiting consumers in a paused process, an item reached a healthy one after 40 s.

**Cause.** The lapse of a claim woke the next waiting request, whose client was silent too.

**Fix.** A lapse ends all waits of that queue, and running clients repeat their requests.

**Rejected.** Moving only the requests of the silent connection to the end still costs 2 s for each paused process. Ending the waits with an empty result makes every
consumer take the same row.

**Test.** `Claims.PausedConsumersDelayAnItemByOneTimeoutInAll`.

**Cost.** One request for each waiting consumer at each lapse. Waiting clients of 0.4.0 behave as before.
