# Shard moves copy pages through the version window

## Problem

A destination must combine a copy of a range with the mutations that arrive during the copy. It must
apply atomic operations once, survive rollbacks and restarts, and never serve a version that it lacks.

## Options

Only the second was built, so there are no comparative figures.

| Option | For | Against |
|---|---|---|
| Pin one snapshot at the source, write it straight to the engine, buffer all mutations, then replay | Little event-loop work; no rate limit | The buffer grows with the duration of the move. A lost source restarts the whole range. The engine holds rows that its version marker does not cover, so a restart must clear them. Rollback needs rules of its own. |
| Read each page as an ordinary range at a committed version, and install it as writes at one new version | No pin, and any replica can serve any page. The buffer covers one round trip. Rollback, persistence and restart are the ordinary code. The engine never holds rows of an incomplete range. | Each row crosses the event loop and stays in memory for 5 s. A destination therefore takes 24 MiB/s. |

I chose the second. Moves balance load and have no deadline; repair, which has one, copies files.

A first draft read each page at the destination's applied version. That version is usually not known
to be committed yet, so on an idle cluster every page would have waited for the next empty batch.
Reading at the committed version needs the mutations after it, so the node always keeps those for
incomplete ranges.

The shard map is kept for each readable version. That replaced a "readable from" version for each
range, an undo log for rollbacks, and a separate copy for persistence.
