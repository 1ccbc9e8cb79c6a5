# Three misreports of `status`

Models saw each once, on real processes. The tests are `StatusAccuracy.*`; six of the seven fail without the fixes, and the other bounds the first fix.

| Symptom | Cause | Fix |
|---|---|---|
| "Recovering for 1.9 s" after 65 s | Blocked controllers resign after 3, 20, 20 and 20 s, and each counted from its election. The test gave 1.96 s. | A node reports the recovery that its term left unfinished, and the successor includes it unless a generation has been published since. |
| A live node is missing without a controller | The view names no storage node and no spare. | The coordinators list the nodes that watch the election. |
| Unavailable while clients commit | The sighting left no record, and four causes were reproduced: one unreachable proxy, a read version after over 1 s, a recovery between the two requests, and a blocked claim beside a running generation. | Three proxies are asked, for 3 s unless a recovery runs. Contradictory answers are collected once more. A claim alone is no outage. |

The duration is a lower bound: it omits a term whose process has ended before any successor did. Counting from each node's last contact with a running generation
was rejected, because an isolated node would overstate it and a resumed one understate it. `drain` still waits for the end of every recovery.
