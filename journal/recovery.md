# Recovery

## Claim, then fence

Fencing could overlap the claim when the controller already knows the generation. It does not, because a controller that
has been deposed, or has lost the coordinators, would then stop a working generation that it cannot replace. In the
simulator a whole recovery takes 6.5 ms; on a loaded machine, 17 to 110 ms. The overlap would save one sync of the three.

## Maximum or minimum within a group

The maximum survives one old disk; the minimum does not (the seeded bug `recover_to_minimum_within_group` loses an
acknowledged commit). But the maximum may exist on one replica only, which is then the only source of the tail. If that
replica's disk hangs, or only the controller can reach it, every attempt fails in the same way.

Options: find out which source is at fault, or stop depending on one. Every replica that has run since the generation
began has all committed versions, so the minimum over those is safe too, and all of them are sources. A recovery uses
that rule after a failed recruitment. It also waits up to 20 ms for the other live logs, and uses the reply of a log with
a hung disk last.

## Cost of retained generations

While a storage node is down, no generation can be retired. Old generations are never fenced or copied again; they only
lengthen the register's value and the view. Simulated, with one storage node down, the median of recoveries 1 to 9 is
6.5 ms and that of recoveries 92 to 100 is 6.7 ms
(`RecoveryScenario.HundredthRecoveryWithAStorageNodeDownIsAsFastAsTheFirst`).

## Few roles by default

Each further proxy or log group divides the batches and adds messages. The automatic counts stay at one up to 40 storage
nodes. The divisors are estimates from the design target of 300 storage nodes; they were not tuned by measurement.
