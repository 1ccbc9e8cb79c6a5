# `skip_claimed` hid rows from unrelated reads, and mapped reads ignored it

**Found by** models that tested the clients, and did not write the code.

**Symptom.** After the manual's `pop_item`, the binding's directory layer gave about 260 directories another one's prefix. The work queue example made its caller's
snapshot reads omit rows. Two consumers that used a mapped read took the same item.

**Cause.** The option applied to every later snapshot range read. An attempt with any claim got an empty result where others had claimed all rows, and the
directory allocator took that for an absent counter. Mapped reads had a path of their own, without claims or conflicts.

**Fix.** Only the range of the first claiming read, and its parts, skip rows. Other reads return every row and keep their row conflicts. Setting `0` forgets the range,
so that a program can pop from two queues. An empty result needs a claim in that same range, and no row that the attempt has inserted there. Mapped reads claim
their index rows, and conflict on the records. The manual and the examples end the option after the read.

**Rejected.** Forgetting the range at each `1`: a released helper that sets it, and a library read that follows a second helper, would have skipped rows again.

**Tests.** `Claims.AReadOutsideTheFirstRange*`, `EndingTheOptionPermitsAnotherQueue`, `ARangeWithAnInsertedRowIsNotEmpty` and `MappedReadsClaim*`.

**Cost.** A program that pops from a second queue without setting `0` conflicts there as it would without the option.
