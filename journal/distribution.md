# Teams, shards and balancing

## Two distributors

A deposed distributor keeps running until its node sees a newer view, so no step may assume that it is the only editor.
Each delta names its base version, which covers a single step. Two operations span several deltas:

- Deleting a tenant locks it, checks that it is empty and removes it. If another distributor unlocks it, a write
  commits, and a later deletion locks it again, the first distributor sees a locked tenant and removes data.
- A move collects confirmations and then switches the owner. If another distributor cancels it and starts an identical
  one, the confirmations describe dropped copies.

Lock ids and move ids in the metadata would close both cases. The editor instead counts the deltas that are not its own,
and both operations start again when that count changes. This needs no stored field.

## Repair without a spare

A node belongs to one team, so a team that lacks a member and has no spare moves its shards away, and its remaining
nodes become spares. When every team lacks a member, no healthy destination exists. One team then stays as the
destination, provided that it has as many live copies as the source; the first emptied team supplies its spares.

## Balancing

Size and traffic are balanced separately, traffic first. A move for size may not push the destination's traffic above
the mean by more than half the tolerance, or the two goals would undo each other. A new owner has not sampled a shard's
traffic yet, so an estimate falls by at most 30% for each measurement; otherwise each move would invite the next.

Sequential inserts always write to the last shard, and no split spreads them. That shard splits by size, and the cold
parts move. The planner tests run these rules against a model and require that planning stops once the teams are even.

## Moves in flight

The first limit was three moves for each team. The simulator showed evacuations of small shards that took over 120 s: a
move takes about 5 s whatever its size, because its snapshot version must leave the read window before it is durable. The
limit is now 32 moves or 1 GiB.
