# A log node held too many copies of a large record (open with three feeds)

- **Found by:** a model that measured commits of 10 MB with feeds, at `--memory 256MiB` (`large_feed_copies_exceed_memory`).
- **Cause:** a log has a record in its connection's input, in its cache, in the frame's builder, in the encoded frame, in the aligned buffer of a direct write, in a batch, and in the output of each subscriber.
- **Fix:** the builder is freed once the frame is encoded, and a direct write copies 4 MiB at a time. One sync still follows the whole frame.
- **Tests:** the script's control, which now has two feeds, and `SystemCalls.LargeDurableWriteUsesABoundedBufferAndOneSync`. No unit test shows that the builder is freed.
- **Cost:** one more write for each 4 MiB of a frame. Not measured.

Peaks of a log node in MiB, on a loaded machine:

| Variant | Two feeds | Three feeds |
|---|---|---|
| Before | 264, 276 | 373 in three runs |
| Only the bounded write | 223 to 279 in four runs | |
| Both changes | 222 to 252 in eleven runs | 301, 348 |

## Open

With three feeds, storage nodes also peaked at 242 to 307 MiB. A log's input, cache and three outputs alone take about 220 MiB, so connections would have to share one buffer,
or the stream would have to divide a version. Sending to one subscriber at a time was rejected by reasoning: an output buffer lasts for a second, and a waiting subscriber fails over after 0.3 s.
