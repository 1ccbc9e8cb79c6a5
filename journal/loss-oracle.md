# The simulator runs `recover` against an oracle

## Problem

The simulator's operator sent the forced recovery's request itself, so 1,031 seeds covered none of the 302 lines that listed the losses. Its check allowed the loss
of any row above a version that the scenario estimated.

## Design

`RecoveryOperator` calls `run_recover_procedure`, and `LossOracle` compares each listing with clones of the disks. An oracle that used the nodes' inventories would have
shared their mistakes, so it opens the engines and scans the log files itself. The scenario `lost-disks` adds lost teams, damaged last copies and a disk lost in a power loss.

## False reports of the first oracle

| Report | Why it was false |
|---|---|
| A lost row was in a present log | Only one of three log groups had its version, so its transaction may have been partial. |
| A lost row's tenant was not listed | Without the tenant map, the listing names "each tenant that no running storage copy knows". |
| A listed tenant was complete on another team | The check passed vacuously for a copy without the range. |

## What it does not check

- A loss that names a tenant permits the loss of any earlier row of it that no present disk holds. The listed number of seconds is not compared.
- Quarantined copies and the rows of dropped ranges do not count as present.
- A rollback that no present disk reveals needs no `recover`, so its rows are exempt from the listing.
