# A feed range above all positions failed with 10502

- **Found by:** a model that tested the feeds of 0.5.0.
- **Symptom:** a read from the position `\xff` to any higher bound failed with `feed_position_trimmed`.
- **Cause:** the range did not count as empty, so its begin looked like a position of a lost history.
- **Fix:** the end of a range is limited to `\xff`, which no position reaches.
- **Test:** `test_range_above_all_positions_is_empty`.
- **Cost:** none.
