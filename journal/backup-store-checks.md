# Keeping the listed windows true

The manager trusted its memory, so a store that lost objects or was replaced had healthy windows whose restores failed. The rule is now that a
window is listed only if it can be restored. Three mechanisms keep it; [the design](../docs/design/backup.md#writing) lists them.

| Question | Chosen | Rejected |
|---|---|---|
| When is the store checked? | Before each write, for what that write relies on, and by a paced audit for the rest | A periodic check alone lets a manifest follow a hole. A check at each write alone misses a lost page of yesterday's snapshot. |
| What does a loss do to a window? | It adds a `LostSpan`, which the status subtracts. | Cutting the window lets retention delete the surviving objects at once, although other tenants may need none of the lost one, and a versioned bucket can return it. |
| How does the audit find objects? | It reads each manifest, and the last byte of each object. | A listing needs fewer requests, but a directory sorts up to 4,096 seconds of names for each. Reading the contents takes days at 40 TB. |
| In which order? | Newest first, in one short and one full round at the same time | One round reaches the recent objects, which a failover loses, only once in hours. |
| How does a full store shrink? | It deletes first, and the missing oldest manifest is the record of that. | A ballast object or an empty marker needs space or an inode that another writer can take. |
| Who may write after a restore of disk snapshots? | The cluster whose operator has run `backup start`, if the store is silent for 20 s | The age of the newest manifest depends on two clusters' clocks. A lease in the store needs overwrites. |

The audit's rate is a choice of cost, and was not measured against a real bill: 16 reads a second are 1.4 million a day. A chain of 7 days with two objects
in each manifest takes about 63 hours for one round, by arithmetic. The first manifest of the oldest window is checked every few seconds, because
an expiration rule or a cleanup by age removes that first.
