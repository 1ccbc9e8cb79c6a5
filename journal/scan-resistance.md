# Admission by reuse distance

## Problem

Four exports of 500 MB took another tenant's 100,000 sessions from 0 to 84% misses (`scans_evict_hot_rows`, 256 MiB).
A log of the node's sizes showed that the first export was not cached, and the later ones were. The table then turned over twice a second, the resident size jumped by 28 MiB, and the sessions were gone.

`MissHistory` counted a page of 70 kB like a value of 300 bytes, so it reached back over about 60 GB of pages, and admitted each at its second miss.

## Design

| Change | Reason |
|---|---|
| The history has a clock of missed bytes. A result of 16 KiB or more is admitted if the misses since its last one fit the table; one of 4 KiB may have four times as many. | A page with a greater distance is evicted before its next use. |
| Use counts above 2, which only gets can give, fall at most once for each eighth of the row count in misses. | Pages that nearly fit have hits, so sweeps remove few rows and aged all others with each turnover. |

Frequency alone would be wrong here: each page is read four times while a session is read about once. The sessions win only by reads saved for each byte.

## Measurements

The script now has 0.0% misses after the exports, and they take 40,016 engine reads instead of 65,028 (one run before, and two after).

A model drove the real `RowTable` with 10,000 popular values in half of it, and 20 passes of random pages of 100 rows. These are the values that remained (simulated):

| Pages, as a share of the free half | 110% | 150% | 200% | 300% | 600% |
|---|---|---|---|---|---|
| The distance alone | 89% | 49% | 0% | 0% | 0% |
| With the slower aging | 98% | 100% | 100% | 100% | 100% |

With pages of 10 rows, the values are lost from 200% on. Nothing read them during at least 20,000 scans, so that is intended. Sequential passes kept all values at every size.

## The disk mix does not gain

Another model had one member's share of the mix at 25,000 transactions/s, a table of 95 MiB and a value cache of 22 MiB. The figures are for each transaction of the second 1.5 million (simulated). The cost counts a scan as 3.5 gets.

| Variant | Missed gets | Missed scans | Cost | Rows that scans insert |
|---|---|---|---|---|
| Before | 0.484 | 0.143 | 0.984 | 0.58 |
| **Chosen** | 0.487 | 0.142 | 0.984 | 0.37 |
| One table size for all ranges | 0.486 | 0.142 | 0.982 | 0.21 |
| That for values too | 0.497 | 0.141 | 0.992 | 0.20 |
| One size; an admitted range starts as reused | 0.497 | 0.143 | 0.997 | 0.20 |
| That, and scans count up to 4 | 0.501 | 0.137 | 0.982 | 0.18 |
| One size; rows that were only written leave first | 0.484 | 0.139 | 0.969 | 0.20 |
| One size; nearly all keys use the value cache | 0.504 | 0.140 | 0.993 | 0.19 |

With a table of 300 MiB the costs were 0.753 before, 0.756 as chosen, and 0.766 with one size, which is why small results get more.
I had expected unread written rows to waste much of the table. Evicting them first gains 1.5%, and needs a queue of their keys, so it is not built. **No policy gained more,** as [the limits of caching](value-cache.md) predict.

On real processes at 20,000/s, with a load average of 85 to 142, two pairs read 7,134 and 8,378 bytes for each commit before, and 7,785 and 8,095 after. Storage took 88 and 94 µs before, and 145 and 99 after.
The run with 145 µs served only 11,000/s, as did runs of other builds in those minutes. Those pairs show neither a gain nor a loss.

## Many queues

`many_queues_rescan_deletions` passed again (1.1 times). The spans of deleted rows have room for 7,000 queues in 256 MiB, and an overflow dropped all of them, so more queues would have brought the bug back.
It now drops the older half. `RowTable.PopsCostTheSameBesideMoreQueuesThanSpans` counts the steps of a busy queue beside 2,000 others, with and without room for their spans.

## Open

- While one tenant's export runs, the clock is fast for all, so others' ranges are admitted only if they are missed again within about a table's size of it.
- Unread rows with many uses stay for as long as each sweep removes a sixth of the rows.
