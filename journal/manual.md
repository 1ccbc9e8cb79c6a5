# The manual

## Problem

The pages in `docs/` had 39,000 words (`wc -w`), against a goal of 25,000. Four pages each had a part of the deployment steps, and the pages for operators
explained mechanisms, such as the order of TLS handshakes, between their commands.

## Decision

Each page begins with its task, and keeps the commands, the limits and the errors that need an action. The result had 24,600 words at 684fc0e5.

| Text | Where it went |
|---|---|
| Mechanisms of security, quotas, queues, encodings, workloads and the simulator | Six new pages of `docs/design/`, with 7,600 words |
| The history test and the fixtures | A `README.md` beside each, with 900 words in all |
| Single runs of features, the comparison with FoundationDB, and the runs of seeded bugs | `measurements/features.md` and `measurements/simulator.md`. `docs/performance.md` summarizes the first. |
| Tables that repeated `--help` or the `# HELP` lines of metrics, and repeated steps | Deleted |

So most of the reduction is text that moved to where its reader looks for it. The total of all documents fell far less.

The guarantees stay at 4,000 words. Moving their tests to another page would shorten them, but a promise is easier to check beside its tests.

## Checks

A model ran the commands for a secured cluster, a backup and restore, and the replacement of a running and of a killed node, with TLS on loopback. It did not run the steps
that need `apt` or systemd. That run showed two omissions: `drain` does not rewrite the operator's cluster file, and the status of three machines says that 0 zones may fail. The pages now say both.
