# Small operands copied 50 MB of values before eviction could run

- **Found by:** a model that read the code.
- **Symptom:** one-byte appends to 1,100 cached values of 99 kB raised the peak of a 256 MiB node from 175 to 243 MiB. No run exceeded the limit.
- **Cause:** a value is copied once its operands weigh as much as it does. A slice of the stream counted only the operands, so it could make 512 copies.
- **Fix:** a slice also counts the bytes that an atomic operation adds to the read window.
- **Test:** `StorageMemory.StreamYieldsToEvictionWhileSmallOperandsCopyCachedValues` fails without it. With 1,300 values on real processes, the copies
  raised the peak from 185 to 221 MiB before the fix, and to 194 MiB after it.
- **Cost:** the stream yields more often during atomic operations on large values.
